# An export to `missing/` recorded its run and then failed

**Found by** a model that read the code.

**Symptom.** The run was on the ledger without a file.

**Cause.** The check of the path ignored a trailing slash, and every error of `lstat`.

**Fix.** It refuses both before the run.

**Cost.** None.

**Test.** `an_output_path_that_cannot_name_a_file_records_no_run`.
