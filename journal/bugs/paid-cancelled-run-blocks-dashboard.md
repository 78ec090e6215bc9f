# A cancelled run that the bank had paid blocked its batch for good

**Found by** a model that tested the fixes of bank replies and of the dashboard, before their release.

**Symptom.** The advised declaration did not clear the dashboard's verdict.

**Cause.** Conflicts had become blockers, and their total includes such payments.

**Fix.** Only the status `conflict` blocks. The other is a task.

**Test.** `a_cancelled_run_that_the_bank_has_paid_blocks_nothing`.
