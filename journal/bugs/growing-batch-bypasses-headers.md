# A watcher downloaded the large inputs of a batch during its submission

**Found by** the tester of the watcher's fixes, a model.

**Symptom.** A watcher of one of 800 jobs downloaded 75 MB, and checked its job after 126 s instead of 5 s.

**Cause.** It took a missing header for a small input, also at an index whose job was admitted between the two reads.

**Fix.** For an incomplete batch it first reads which jobs are admitted.

**Rejected.** Reading up to `added_count`. Jobs are admitted in any order.

**Cost.** One more round trip, and one small row per job, for a poll that finds jobs of an incomplete batch.

**Test.** `a_job_that_is_admitted_during_a_poll_is_read_without_its_input`.
