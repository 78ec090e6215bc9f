# An unquoted separator in every row changed the limits

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** Under the header `...,limit,notes`, rows that ended in `250,000.00,` had a limit of 250.
- **Cause:** Rows of equal length with empty surplus cells counted as having trailing separators.
- **Fix:** Such a file is refused if every row has two cells that also read as one value. Refusing every longer row would
  reject trailing separators, and testing only the last named cell would miss two empty columns.
- **Cost:** A file with trailing separators only in its rows is refused if every row has both readings, as with a limit of
  `250` before a seed of `7`.
- **Replaced by:** [A rule for each row](split-remark-hides-split.md).
- **Test:** `an_unquoted_separator_in_every_row_is_refused_and_a_trailing_one_is_not`,
  `bank_details_with_an_unquoted_separator_in_a_name_are_refused`.
