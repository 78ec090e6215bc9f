# The locale of an input came from its own row

- **Found by:** The tester of models, a model.
- **Symptom:** `12 500` paid 12.00 and `12.500` paid 12.50, although other rows showed the locale.
- **Cause:** Each row's `limit` alone decided it.
- **Fix:** Inputs are checked after the last row, against all numeric columns of the file. An input such as `03. Jul` is refused too.
- **Cost:** One number with space groups makes the file refuse every input such as `3 250`. A file without any such evidence still passes `12 500`.
- **Tests:** `every_row_and_numeric_column_shows_the_locale_of_an_input`, `an_input_that_became_a_date_is_refused`.
