# Other owners' jobs took most of a long job's core

**Found by** a model that had fixed [understated borrowers](understated-borrowers-take-only-core.md), as the rest of that bug.

**Symptom.** In simulation, jobs that took 1.6 times their declared time left a long job 18% of a worker's only core. Other mixes left it nothing, also on several cores.

**Cause.** The worker trusted the ledger to space loans, and rotated owners by the height. Neither measured what the long job had got.

**Fix.** Both shares follow from measured time, and the planner keeps each owner's long leases. See [waiting-jobs](../waiting-jobs.md#sharing-among-lending-leases).

**Cost.** Borrowers that run for longer than they declare are paused sooner.

**Test.** `a_long_job_gets_its_share_beside_any_jobs_of_other_owners`, of which 215 seeds failed before.
