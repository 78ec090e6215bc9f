# Two hoarders delay a job by 31 minutes for 0.02 (open)

**Found by** an earlier review by a model ([cheapest-stalls](../cheapest-stalls.md)).

**Symptom.** Two executors take a 20-minute job in turn, and decline it for free once the verifier has claimed.

**Cause.** Until a lease is late, a hoarder looks like an honest executor. The verifier may claim first only after two late leases.

**Why it stays.** No fix was built. Fining the decline fines honest overruns too, and the second hoarder can instead claim the right
trace just before it is late, for nearly the same delay. Opening the job after one late lease leaves every late job with one execution.
The delay is bounded, and happens once per job with a verifier.

**Test, expected to fail.** `two_hoarders_delay_a_job_by_under_10_minutes_or_pay_a_penalty` in the ledger's `scheduling_attacks`.
