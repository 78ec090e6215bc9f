# `12 500` and dates in unlisted languages passed in `input`

- **Found by:** A review of the clients, by a model.
- **Symptom:** The model read 12 for 12500, and 3 for a 3.7 that had become `03.čvc`.
- **Cause:** Each input was judged without the rest of its column, and months came from a list.
- **Fix:** `12 500` is refused if every input can be one grouped number, and either one is a plain number or the file suggests a decimal comma.
  In such a file, a cell with the shape of a date is refused in any language if the other inputs are numbers.
- **Rejected:** Refusing these shapes everywhere refuses the valid inputs `3 250` and `01.csv`, which no rule on the text can tell from them.
- **Cost:** Some valid columns have both readings and are now refused: only pairs like `3 250` beside decimal commas, such pairs beside `900`,
  and `zone 12` among numbers beside decimal commas. Two spaces or `hex:` pass.
- **Second fix:** In a file that suggests a decimal comma, the months of the other European locales are refused whatever the column holds.
- **Still open:** A column with only inputs like `12 500` reveals nothing. Refusing it would refuse ordinary inputs of two numbers.
- **Tests:** `an_input_whose_digits_are_grouped_by_one_plain_space_is_refused`, `a_date_of_any_language_among_numeric_inputs_is_refused`,
  `a_column_that_has_only_rewritten_dates_is_refused`. `a_column_that_has_only_rewritten_inputs_is_refused` is expected to fail.
