# An owner's endless job gets an executor fined

**Found by** the model that fixed [slow-phase-fines-executor](slow-phase-fines-executor.md), as that fix's remainder.

**Symptom.** An owner claims its own endless job on time with an invented trace. That costs it 0.34, and a running executor 1.00.

**Cause.** S9 takes such a claim as proof of hoarding. The same transactions occur if the job is honest, the executor hoards it and the claimant
is honest. The ledger cannot tell whose account the claimant's is, so a rule fines both executors or neither.

**Failed attempt.** Never burning the held penalty. The test below passed, but real hoarders paid nothing, and
`a_held_penalty_is_burned_only_if_another_worker_executes_the_job_on_time` and `a_hoarder_without_free_funds_pays_its_held_penalty_from_its_bond` failed.
The later penalties would remain, for the reason in [unverified-overrun-fines-executors](unverified-overrun-fines-executors.md).

**Rejected.** Ignoring the owner or its verifiers as witnesses would pass the test, but the owner can register an executor on another account.
A replay would refute an invented trace, but not the precomputed one of a slow job.

**Fix.** No lease costs money. See [Leases without fines](../leases-without-fines.md).

**Test.** `an_endless_job_costs_its_executors_nothing`.
