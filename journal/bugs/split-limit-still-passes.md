# A split limit with four decimals is cut (open)

- **Found by:** The tester of sheets and declarations, a model.
- **Symptom:** In rows with a trailing separator, `1234,5000` became 1234.00 and `1,2345E+03` 1.00. Another row's remark `2027-01-09` or `2nd floor` hid `250,500`.
- **Cause:** The pattern had at most three decimals, and any leading digit counted as evidence of a numeric column.
- **Fix:** An exponent is refused, and so are four decimals that end in `00` before an ignored column. Other rows and the header's length [no longer count](padded-header-hides-split.md).
- **Cost:** `250000,5000,` is refused before an ignored column.
- **Still open:** `1234,5678` has the bytes of the limit 1234 and a postcode, and `1234,50 2027` those of that limit and an input of two numbers.
  No rule can refuse one sheet and accept the other. Two cells are assumed, because as one cell neither is a valid amount in cents.
  Padded decimals before a known column pass too, as `250000,5000` under `limit,step_limit`. Each case lowers a limit by less than one unit, unless [a scale follows](scaled-split-limit-passes.md).
- **Tests:** `a_split_limit_with_padded_decimals_or_an_exponent_is_refused` and the five after it, of which two are expected to fail.
