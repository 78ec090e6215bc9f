# An honest executor is fined for the owner's estimate (open)

**Found by** an earlier review by a model, and shown on real processes by the tester of known issues, a model.

**Symptom.** A job's first seconds are much faster than the rest, so its measured rate is too high. Its lease expires, and a running
executor pays 1.00. An endless job does the same on purpose: it costs its owner 0.36, and executors 8.00 in the first hour.

**Cause.** A lease expires after four times its declared time, and the ledger cannot tell an overrun from hoarding.

**Considered, not built.**

- Sizing the expiry by the step limit at the chain's default rate. The slow phase is far below that rate too.
- Refunding the executor that later claims the final trace. Another executor gets the doubled lease and finishes, so the first stays fined.
- Holding penalties until the job ends, and refunding all if it was aborted or its winning lease outlasted the expired ones. That fixes
  both cases. But hoarders of a job without a verifier could end with one slow claim, so a delay of any length would be free (P6).
- Charging the owner. Hoarders could then drain it.

**Tests, expected to fail.** `a_running_executor_pays_no_penalty_for_the_owners_estimate` and
`an_endless_job_costs_running_executors_no_more_than_its_owner` in the ledger's `scheduling_attacks`.
