# A later declaration gives an empty cell the former limit (open)

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** A file with an empty `aggregate_limit`, declared `--corrects` after its submission, gets 600.00 of 900.00 with status 0.
- **Cause:** A job stores an empty cell like an absent column, and only the submission [sees the file](empty-cell-keeps-aggregate-limit.md).
- **Options:** Refusing the declaration refuses every correction from a file without the columns. Storing a limit without a bound changes the digest of every file that has such a cell, and makes each of its payments an index row. Neither was built.
- **Test:** `an_empty_cell_inherits_no_limit_through_a_later_declaration`, which is expected to fail.
