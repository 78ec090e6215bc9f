# A split limit with four decimals is cut (open)

- **Found by:** The tester of sheets and declarations, a model.
- **Symptom:** In rows with a trailing separator, `1234,5000` became 1234.00 and `1,2345E+03` 1.00. Another row's remark `2027-01-09` or `2nd floor` hid `250,500`.
- **Cause:** The pattern had at most three decimals, and any leading digit counted as evidence of a numeric column.
- **Fix:** An exponent is refused, and so are four decimals that end in `00` if the lines differ in length. Only a number is evidence for a number, and a date for nothing.
- **Cost:** If the lines differ in length, `250000,5000,` is refused before an ignored column.
- **Still open:** `1234,5678`, four decimals in a rectangular file, and `1234,50 EUR` beside `2nd floor`. Refusing them would refuse ordinary years, postcodes and addresses.
- **Tests:** `a_split_limit_with_padded_decimals_or_an_exponent_is_refused`, `a_remark_that_starts_with_a_digit_hides_no_split_number` and, expected to fail, the three after it.
