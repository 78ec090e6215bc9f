# A batch's row in `BatchStalls` stayed for ever

**Found by** the tester of consensus, a model, with random actions.

**Symptom.** The row remained after a batch's jobs were aborted, or executed by the verifier alone.

**Cause.** Only the scheduler deleted it, while it visited a job of that batch.

**Fix.** The last added job that ends deletes it. The table exists only since protocol version 5.

**Wrong guess.** `WaitingOwners` and `ShareWaitStarts` outlast jobs too, but have one row per share, which the next visit deletes.

**Cost.** One read per batch.

**Test.** `the_rows_of_a_waiting_batch_end_with_its_last_job_or_the_next_free_slot`.
