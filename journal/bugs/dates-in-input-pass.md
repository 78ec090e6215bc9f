# Most numbers that a spreadsheet had turned into dates passed in `input`

**Found by** the tester of histories, a model. `Mrz 75`, the German form of 3.75, paid 0.00 instead of 3,750.00.

**Cause.** The check knew only a day and a German month.

**Fix.** It knows the months of more locales that write dates with points. If the file suggests a decimal comma, it also refuses a month with a
year, and a full date with points. No spreadsheet was run to confirm the forms, and other languages' months still pass.

**Cost.** In such a file, an `input` that is only a real date must be written like `2027-07-03`, or as `hex:DIGITS`.

**Test.** `an_input_that_became_a_date_is_refused`.
