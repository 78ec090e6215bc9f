# A restored file-by-file backup ended the validator with SIGABRT

**Found by** the tester of known limits, a model.

**Symptom.** A copy of a running validator's `data_dir` with a pause between two files aborted at the start.

**Cause.** The consensus library panics when its cache of proposals is inconsistent, and a panic aborted.

**Fix.** A panic now [ends with an `error:` line](failed-sync-aborts-without-error-line.md) that gives the remedy. Such a copy still does
not start. The cache is not discarded automatically, because it holds notarized blocks that the validator has voted to keep available.

**Test.** `a_backup_with_files_of_different_times_ends_with_an_error_line_and_the_remedy`.
