# A header with a trailing separator hid a split number

- **Found by:** A tester of the jobs files and a review, by models.
- **Symptom:** `250,500,` under `limit,notes,` paid at most 250.00.
- **Cause:** A file whose lines have one length counted as a spreadsheet's, which quotes every separator.
- **Wrong guess:** That no fix is possible, because a spreadsheet saves the same bytes. An ambiguous file can be refused.
- **Failed attempt:** Accepting the row if another has a number in the second column. That row, `900.5,7,`, says nothing about `1234,50,`.
- **Fix:** A split `limit` or `step_limit`, or a split number before an ignored column, is refused by its row alone.
- **Cost:** A sheet with an empty last column is refused if any row has both readings, as in `5000,7,`. Quotes, or deleting the column, help.
- **Still open:** Split words, a number with a space as in `250, 500`, and another count before a known column. The beneficiary `Acme,Ltd` has the bytes of `Acme` with the remark `Ltd`, so a refusal would also apply to ordinary sheets with remarks.
- **Tests:** `a_split_that_fills_the_unnamed_columns_of_every_row_is_refused`, `a_numeric_remark_hides_no_split_in_a_rectangular_file` and, expected to fail, the one after it.
