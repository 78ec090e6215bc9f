# Jobs that were admitted after a migration settled within its grace period

**Found by** a model that tested the operator's tools.

**Symptom.** Four of four lies in a new batch were final before the beneficiary's `gerdt watch` had to be running again.

**Cause.** The migration only moved the windows of stored jobs. No row recorded the period's end.

**Fix.** Under protocol 7 the last block of the migration, or the activation, writes `GraceEndHeights`, and an admission counts its window from that height ([design](../protocol-7.md)).

**Cost.** A job of that hour settles up to an hour later than `batch submit` estimates.

**Test.** `a_partial_batch_takes_its_missing_job_after_the_migration_with_the_grace_period`, `the_window_of_a_job_that_is_admitted_in_the_grace_period_starts_at_its_end`.
