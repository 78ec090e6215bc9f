# One row hid the split value of another

- **Found by:** The testers of the jobs files, models.
- **Symptom:** `250,000.00,,` became a limit of 250 beside a row with `north,bank,` in its remarks. The input `north,bank,` lost its second word (split-words-pass).
- **Cause:** A row without a recognized split counted as proof that all rows had trailing separators. So every gap in a pattern hid the splits of
  the whole file, and every wider pattern refused valid files.
- **Fix:** Each row with more cells than headings is judged alone. It is refused if two adjacent unquoted cells also read as one value of the
  first one's column. Any remark can continue an `input` that is not only numbers.
- **Cost:** With trailing separators only in its rows, a file is refused for one row with both readings, such as the limit `250` before the
  zone `100`, or a text `input` before a remark.
- **No fix is possible for padded-header-hides-split:** If all lines have one length, `1234,50,` under `limit,notes,` is byte for byte what a
  spreadsheet saves for the limit 1234, the remark 50 and an empty column. That file must work. Likewise, `7,north,` is an ordinary input and remark.
- **Tests:** `no_other_row_hides_a_split`, `a_split_remark_hides_no_split_limit_of_another_row`,
  `words_that_an_unquoted_separator_splits_in_every_row_are_refused`, `a_rectangular_file_is_read_as_a_spreadsheet_wrote_it`.
