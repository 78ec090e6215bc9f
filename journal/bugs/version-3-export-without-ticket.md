# A stalled export and a later retry both paid a night

**Found by** the tester of histories, a model.

**Symptom.** Under protocol version 3, an export stalled before its run. The night was submitted again and exported, and both files had every job.

**Cause.** An export took its [ticket](version-3-run-races.md) only if a copy existed already.

**Fix.** Every export takes one, before it reads other batches.

**Cost.** One more transaction and two statement rows for each run of version 3.

**Test.** `a_stalled_run_of_version_3_and_a_later_batch_pay_a_job_once`.
