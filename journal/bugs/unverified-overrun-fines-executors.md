# A long overrun without a verifier gets executors fined

**Found by** the model that fixed [held-penalties-cheapen-stall](held-penalties-cheapen-stall.md), which lists the failed attempts.

**Symptom.** A job that is declared as 20 minutes takes two hours, and its running executors pay for their expired leases.

**Cause.** Hoarders that finish in 20 minutes and claim after two hours send the same transactions, with the same trace and step count.
Only the execution's real time differs, and without a verifier nobody else reports it. The state is a function of the transactions, so any
rule, a later refund included, fines both groups or neither. If neither, sybils that win every lease delay a job without bound or price, against P6.

**Fix.** No lease costs money. See [Leases without fines](../leases-without-fines.md).

**Test.** `a_job_that_overruns_its_declared_time_is_finished_and_costs_its_executors_nothing`.
