# Two hoarders delayed a job by 31 minutes for 0.02

**Found by** an earlier review by a model ([cheapest-stalls](../cheapest-stalls.md)).

**Symptom.** Two executors took a 20-minute job in turn, and declined it for free once the verifier had claimed.

**Cause.** The verifier could claim first only after two late leases, although it had long finished.

**Fix.** One late lease is enough once a verifier has executed the job on time, which its release of the slot shows (C5). The delay is
now 6 minutes. Jobs of up to a minute keep two leases, which delay them by about 3 minutes at most.
One is also enough if no verifier has started the job. If the verifier is late, the job opens once the executor has had 1.25 times the
verifier's time: after 38 instead of 51 minutes for a job that takes 30.

**Why 6 minutes remain.** They are the quarter and 30 s by which an honest executor may exceed the declared time (S3). Until then a hoarder
and an honest executor have sent the same transactions, so a rule that opens the job or charges a price earlier does that to both.

**Rejected.**

- Opening every job after one late lease. A batch whose rate is a third too high would be executed once instead of twice.
- Fining the decline. It fines honest overruns too.

**Cost.** A long job whose executor is late or dead is executed only by its verifier, which also gets the fee.

**Tests**, in the ledger's `scheduling_attacks`: `two_hoarders_delay_a_job_by_under_6_minutes`,
`two_hoarders_delay_a_verifier_without_a_lease_by_under_10_minutes` and `two_hoarders_delay_a_late_verifier_by_a_quarter_of_its_time`.
