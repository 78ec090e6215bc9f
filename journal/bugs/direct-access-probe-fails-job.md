# A test for an absent record of a new output failed the job

**Found by** a model that tested the SDK's fixes.

**Cause.** For an absent record the SDK reads at the file's end, and a read of an output that is not yet written fails the job.

**Fix.** It does so only for a file of `--data`. There, counting records until an error needs `--read-to-end`, like any other read to the end: it pays on a truncated file.

**Test.** `a_model_tests_for_an_absent_record_of_its_new_output`.
