# One unfundable job blocked every job that once had no executor

**Found by** the tester of workers, a model.

**Symptom.** A batch waited for an executor. The one that came could fund every bond but the first, and got no lease.

**Cause.** A turn ended at the first job that was already marked as unserved, although those behind it had another reason, which had ended.

**Fix and cost.** Such a job is passed over like any other: see [sibling-deposits-stall-queue](sibling-deposits-stall-queue.md). A batch
without a fit worker is skipped as a whole, and the time for which it has had none is kept per batch instead of per owner.

**Test.** `waiting_jobs::an_unfundable_job_blocks_no_job_that_once_had_no_executor`.
