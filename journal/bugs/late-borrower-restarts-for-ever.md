# A job that overran was returned and restarted for ever

**Found by** a model that tested workers.

**Symptom.** Behind another owner's older leases, a watcher returned the job whenever it became late, and a lie became final.

**Cause.** The planner kept only the oldest lending leases, whatever their owners.

**Fix.** Each owner keeps one per core ([design](../waiting-jobs.md#sharing-among-lending-leases)).

**Test.** `a_long_job_gets_its_share_beside_any_jobs_of_other_owners`, whose job becomes late beside an older lease.
