# A header with a trailing separator hid a split number

- **Found by:** A tester of the jobs files and a review, by models.
- **Symptom:** `250,500,` under `limit,notes,` paid at most 250.00.
- **Cause:** A file whose lines have one length counted as a spreadsheet's, which quotes every separator.
- **Wrong guess:** That no fix is possible, because a spreadsheet saves the same bytes. An ambiguous file can be refused.
- **Fix:** A split limit, or a split number before an ignored column, is refused unless a row without one has a number in the second column.
- **Cost:** A sheet with an empty last column is refused if all its numbers after `limit` have both readings, as in `5000,7,`. Quotes, or deleting the column, help.
- **Still open:** A split beside such a row, and split words. Refusing them would refuse ordinary sheets with zones or remarks.
- **Tests:** `a_split_that_fills_the_unnamed_columns_of_every_row_is_refused` and, expected to fail, `a_numeric_remark_hides_no_split_in_a_rectangular_file`.
