# Two fatal errors named no file or the wrong remedy

**Found by** a model that reviewed the fixes of the validator's storage.

**Symptom.** Deleting a running validator's `shards` directory ended it with "No such file or directory" alone. When the vote journal ran out
of file descriptors, the error advised deleting the data directory.

**Cause.** Only the opening of a directory added its path, and every error of the consensus library got the same advice.

**Fix.** A failure to open a file names it. A lack of descriptors advises raising the limit.

**Cost.** The advice depends on the text of the library's panic, which is all that a panic conveys.

**Tests.** `an_error_names_the_file_that_a_deleted_directory_lacks`, `a_lack_of_descriptors_is_no_reason_to_delete_data`,
`exhausted_descriptors_end_with_an_error_line`.
