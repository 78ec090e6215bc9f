# A long overrun without a verifier gets executors fined (open)

**Found by** the model that fixed [held-penalties-cheapen-stall](held-penalties-cheapen-stall.md), which lists the failed attempts.

**Symptom.** A job that is declared as 20 minutes takes two hours, and its running executors pay for their expired leases.

**Cause.** Hoarders that finish in 20 minutes and claim after two hours send the same transactions, with the same trace and step count.
Only the execution's real time differs, and without a verifier nobody else reports it. The state is a function of the transactions, so any
rule, a later refund included, fines both groups or neither. If neither, sybils that win every lease delay a job without bound or price, against P6.

**Test.** `a_job_without_a_verifier_that_takes_two_hours_instead_of_20_minutes_costs_no_penalty` is expected to fail.
`hoarders_that_win_every_lease_of_a_job_without_a_verifier_pay_for_each` requires a penalty for the same first 105 minutes.
