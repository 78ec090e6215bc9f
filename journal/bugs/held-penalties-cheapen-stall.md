# Held penalties made a stall of 30 hours cost 0.20

**Found by** a model, in the review of the fix for [an owner's estimate](slow-phase-fines-executor.md).

**Symptom.** Hoarders that won every lease of a job without a verifier delayed it by 30 hours for the fees of their registrations. Before
rule S9 they paid 8.40.

**Cause.** S9 waived expiries for a day. A verifier ends a stall by claiming, but without one only the price limits it.

**Fix.** Without a verifier, S9 covers only leases of under 64 minutes. A job of 20 minutes has longer ones, so its price is 8.40 again.
Hoarders of a shorter job pay within two hours. A job that has a verifier or takes at most an hour still costs no penalty at any declared rate.

**Still open** (`unverified-overrun-fines-executors`). Honest executors of a job that takes longer send the same transactions as hoarders
that claim at that time. So any rule that prices the stall fines them too, as release 0.4.0 does.

**Rejected.**

- A shorter grace period for all jobs. It fines overruns of jobs whose verifier already bounds the delay.
- Holding a job's first penalty however long its lease. Hoarders then paid nothing in 105 minutes instead of 1.20, and the executors of a job
  that takes two hours instead of 20 minutes were still fined.
- A replay by the validators after some leases. Any endless job would then occupy them for free.

**Tests**, in the ledger's `scheduling_attacks`: `hoarders_that_win_every_lease_of_a_job_without_a_verifier_pay_for_each`,
`hoarders_of_a_short_job_without_a_verifier_pay_within_two_hours` and
`a_job_that_has_a_verifier_or_takes_an_hour_costs_no_penalty_at_any_declared_rate`.
