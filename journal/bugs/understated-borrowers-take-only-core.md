# Jobs that declared no time took a long job's only core

**Found by** a model that tested the rules of protocol 7.

**Symptom.** Beside another owner's jobs of 2 s that declared 2 ms, a long job on a worker with one core ran for 1% of the time.

**Cause.** The ledger spaces loans by their declared time, and the worker always preferred a borrower.

**Fix.** The worker measures the time that borrowers run beyond 1.25 x their declared time, and returns it to the lending lease. See [waiting-jobs](../waiting-jobs.md).

**Cost.** Such a borrower takes up to twice as long. The worst declaration still left the long job 18%, until [the rule was replaced](overrunning-borrowers-exceed-half-of-only-core.md).

**Test.** `borrowers_that_declare_no_time_get_half_of_the_only_core`.
