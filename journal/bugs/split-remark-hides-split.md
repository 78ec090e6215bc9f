# One row hid the split value of another

- **Found by:** The testers of the jobs files, models.
- **Symptom:** `250,000.00,,` became a limit of 250 beside a row with `north,bank,` in its remarks. The input `north,bank,` lost its second word (split-words-pass).
- **Cause:** A row without a recognized split counted as proof that all rows had trailing separators. So every gap in a pattern hid the splits of
  the whole file, and every wider pattern refused valid files.
- **Fix:** Each row with more cells than headings is judged alone. It is refused if two adjacent unquoted cells also read as one value of the
  first one's column. Any remark can continue an `input` that is not only numbers.
- **Cost:** With trailing separators only in its rows, a file is refused for one row with both readings, such as the limit `250` before the
  zone `100`, or a text `input` before a remark.
- **Rectangular files:** See [padded-header-hides-split](padded-header-hides-split.md).
- **Tests:** `no_other_row_hides_a_split`, `a_split_remark_hides_no_split_limit_of_another_row`,
  `words_that_an_unquoted_separator_splits_in_every_row_are_refused`.
