# A later declaration gave an empty cell the former limit

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** A file with an empty `aggregate_limit`, declared `--corrects` after its submission, got 600.00 of 900.00 with status 0.
- **Cause:** A job stores an empty cell like an absent column, and only the submission [sees the file](empty-cell-keeps-aggregate-limit.md).
- **Fix:** The log shows whether the submission knew the event's limit. If it did not, and the inherited limit cuts the job, the export asks. So it does for a retry of such a job, which may repeat the file.
- **Rejected:** Refusing the declaration also refuses the corrections that no limit cuts. Storing a limit without a bound changes the digest of every file that has such a cell.
- **Cost:** No read. A late declaration of a file without the columns needs a second submission of the jobs that are cut. Release 0.6.0 refused no empty cell, so a correction that it submitted with its declaration still inherits.
- **Tests:** `an_empty_cell_inherits_no_limit_through_a_later_declaration`, and the payment model's "an empty limit means none".
