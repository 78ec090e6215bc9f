# A run without a file made its beneficiary a debtor

**Found by** a model that worked a week as a user.

**Symptom.** 800.00 was recoverable from someone who had been sent nothing.

**Cause.** The recoverable amount ignored the run's state.

**Fix.** Such a run counts as instructed but not as sent, and its jobs are pending in a statement.

**Test.** `a_run_that_lacks_approvals_makes_no_debtor`.
