# A batch with jobs that the ledger had aborted ended with `batch.settled`

**Found by** a model that tested the core as a hostile owner.

**Symptom.** Half of a night was aborted after void challenges. The event, *Nights* and `job show` did not say so, or why.

**Cause.** They took the state from the batch's row, which such an abort does not mark.

**Fix.** A summary with an aborted job has the state `aborted`, so the event is `batch.withdrawn`. Its text and `job show` name the aborts.

**Limit.** `batch list` reads no jobs, and still shows `settled`.

**Test.** `a_batch_with_a_job_that_the_ledger_has_aborted_is_not_settled`.
