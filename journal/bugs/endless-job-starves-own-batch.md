# A job that overran kept the verifier from its owner's other jobs

**Found by** a model that followed the leads of earlier tests.

**Symptom.** One job did not converge. Six later jobs of priority 9 were never checked, and settled with false payouts.

**Cause.** A late lease lent its core only to other owners. After each expiry the job had the class of failed jobs, which precedes every priority.

**Fix.** An old lease also lends to its own owner (L6), and a job that keeps failing borrows ever more rarely (L4). See [waiting-jobs](../waiting-jobs.md).

**Cost.** An honest job that overruns its declared time over 20 times can lose its execution when it expires beside another late lease. Protocol version 7.

**Tests.** `each_interference_finds_its_planted_fault`, `jobs_that_overrun_alike_never_borrow_one_anothers_cores`.
