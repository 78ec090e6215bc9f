# A rate or a code after a whole limit was refused as a split amount

- **Found by:** The tester of the event rules, a model.
- **Symptom:** Rows that ended in `250000,2.5,`, `250000,5%,`, `250000,042,` or `250000,12 Kerkstraat,` were refused. Release 0.4.0 accepts them.
- **Cause:** The pattern of [shifted-cells-still-pass](shifted-cells-still-pass.md) allowed decimals after one or two digits, and any unit.
- **Failed attempt:** Decimals only after three digits, or two with a leading zero, and no `%` or `‰` as units. A row with `250000,2.5,` then counted as proof
  of trailing separators, so `250,000,` in another row became 250.00. That is worse than a refusal, so it was undone.
- **Fix:** [Each row is judged alone](split-remark-hides-split.md), so the pattern can be narrow: only a currency or punctuation may follow the decimals.
- **Cost:** `1234,50` before an unlisted currency name of over three letters has the form of an address, and is read as 1234.
- **Test:** `a_rate_may_follow_the_limit_in_a_row_with_a_trailing_separator` and the one after it.
  `a_rate_hides_no_split_limit_of_another_row` fails with the attempt.
