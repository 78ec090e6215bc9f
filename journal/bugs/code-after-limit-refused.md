# A rate or a code after a whole limit was refused as a split amount

- **Found by:** The tester of the event rules, a model.
- **Symptom:** Rows that ended in `250000,2.5,`, `250000,5%,`, `250000,042,` or `250000,12 Kerkstraat,` were refused. Release 0.4.0 accepts them.
- **Cause:** The pattern of [shifted-cells-still-pass](shifted-cells-still-pass.md) allowed decimals after one or two digits, and any unit.
- **Fix:** Decimals follow only three digits, or two with a leading zero. `%` and `‰` are no units.
- **Cost:** A mistyped `1200,50.00` counts as two values, and so as proof that the rows of its length have a trailing separator.
- **Open:** `042` and `12 Kerkstraat`. The check knows neither the currency nor its names, and `250000,042` dinars or `250000,12 kroner` is one amount.
  Accepting these forms would cut such limits silently.
- **Test:** `a_rate_may_follow_the_limit_in_a_row_with_a_trailing_separator` and, expected to fail,
  `a_code_or_an_address_may_follow_the_limit_in_a_row_with_a_trailing_separator`.
