# An executor was fined for a backlog of jobs that overran

- **Found by:** The tester of bonds, a model.
- **Symptom:** Jobs that were declared as 2 ms took 5 s. An executor with one core had prefetched 16, and paid for the last ones.
- **Cause:** A verifier with idle cores executed each within the fixed part of its lease, which rule S9 took as proof of hoarding.
- **Fix:** No penalty is held for a job that fits a prefetch window, if its late executor has more leases than cores.
- **Cost:** A hoarder of such jobs can avoid the held penalty. Each is leased again after 30 s, and S9's limits still apply.
- **Test:** `an_executor_pays_no_penalty_for_a_backlog_of_jobs_that_overrun`.
