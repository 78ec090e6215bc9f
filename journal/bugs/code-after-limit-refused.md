# A rate or a code after a whole limit is refused as a split amount (open)

- **Found by:** The tester of the event rules, a model.
- **Symptom:** Rows that ended in `250000,2.5,`, `250000,5%,`, `250000,042,` or `250000,12 Kerkstraat,` were refused. Release 0.4.0 accepts them.
- **Cause:** The pattern of [shifted-cells-still-pass](shifted-cells-still-pass.md) allowed decimals after one or two digits, and any unit.
- **Failed attempt:** Decimals only after three digits, or two with a leading zero, and no `%` or `‰` as units. A row with `250000,2.5,` then counted as proof
  of trailing separators, so `250,000,` in another row became 250.00. That is worse than a refusal, so it was undone.
- **Fix for rates:** [Each row is judged alone](split-remark-hides-split.md), and a rate may follow a limit of four or more digits.
- **Second failed attempt:** A list of currency names, which [cut `1234,50 forint`](damaged-numbers-pass.md).
- **Correct refusals:** The limit 5000 with the zone 25, and the limit `5000,25` without a zone, both give `5000,25,`. Both sheets are valid, and their limits differ.
  The same holds for `5000,7` and `5000,250`. `250,100` can mean 250, 250.10 or 250100.
- **Still open:** `042` and `12 Kerkstraat`, because `250000,042` dinars or `250000,12 kroner` is one amount.
- **Tests:** `a_file_that_two_valid_sheets_give_is_refused_whatever_its_other_rows`, `a_rate_may_follow_the_limit_in_a_row_with_a_trailing_separator` and, expected to fail, the two after it.
  `a_rate_hides_no_split_limit_of_another_row` fails with the attempt.
