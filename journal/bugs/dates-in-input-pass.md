# Most numbers that a spreadsheet had turned into dates passed in `input`

**Found by** the tester of histories, a model. `Mrz 75`, the German form of 3.75, paid 0.00 instead of 3,750.00.

**Cause.** The check knew only a day and a German month.

**Fix.** It knows the months of more locales that write dates with points. If the file suggests a decimal comma, it also refuses a month with a
year, and a full date with points. No spreadsheet was run to confirm the forms, and other languages' months still pass.

**Failed attempt.** The new forms were at first refused in every file. `1.I` and `1. Mai` now pass in a file with commas as separators and no decimal
comma, or with tabs and decimal points. With semicolons they do not, because a German spreadsheet keeps `1000.00` as text.

**Cost.** In a file with decimal commas, an `input` that is only a real date must be written like `2027-07-03`, or as `hex:DIGITS`.

**Tests.** `an_input_that_became_a_date_is_refused`, `a_day_and_month_is_accepted_only_if_no_spreadsheet_wrote_it`.
