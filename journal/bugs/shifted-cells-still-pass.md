# An unquoted 250,000.00 still became a limit of 250

- **Found by:** The tester of the payment fixes, a model.
- **Symptom:** [Shifted cells](shifted-cells-pass.md) passed if the header had a trailing separator, the limits had a currency, or one row had `1200,000.00`.
- **Cause:** Unnamed columns counted towards the header's length, and one row outside a narrow pattern cleared the error of all.
- **Fix:** Rows with more cells than headings are compared with those of the same length, and the pattern for `limit` allows
  malformed groups and a unit. If all lines have one length, as in a spreadsheet's file, one limit must also look like `250,000` or `250,500.00`.
- **Failed attempt:** The wider pattern first took a semicolon for a unit. The generated test showed it.
- **Cost:** A file with trailing separators is refused if every row has both readings, as with a limit of `250` before a premium of `100.50`.
- **Replaced by:** [A rule for each row](split-remark-hides-split.md).
- **Test:** `every_dialect_gives_the_clean_result_unless_it_is_ambiguous`, `a_split_limit_with_a_currency_is_refused`,
  `a_malformed_digit_group_hides_no_split`.
