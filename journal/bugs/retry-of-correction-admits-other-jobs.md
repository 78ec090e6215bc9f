# A retry of a correction undid another correction

**Found by** a model that tested payments.

**Symptom.** A job that was corrected to 0.00 was paid in full.

**Cause.** Every job of the retry got the version of its correction, also those that the correction lacks.

**Fix.** A job's version is the nearest correction of its lineage that has its key.

**Test.** `a_retry_of_a_correction_corrects_only_the_jobs_of_that_one`.
