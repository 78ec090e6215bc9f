# An excluded executor stalled a batch without a verifier

**Found by** a browser test that hung ([convicted-executors](../convicted-executors.md)).

**Symptom.** The batch's only executor had had false claims, and got no lease for up to a day.

**Cause.** An exclusion applied even if nobody else would ever claim the job.

**Fix.** An excluded key gets the unserved jobs that have no verifier (L5).

**Cost.** A machine that was wrong before executes jobs that nobody checks. They settle as unverified, as they would anyway. Protocol version 7.

**Tests.** `an_excluded_key_gets_the_jobs_without_a_verifier_that_no_other_executor_takes`, and the model check `an_excluded_key_gets_only_the_jobs_that_would_otherwise_stall`.
