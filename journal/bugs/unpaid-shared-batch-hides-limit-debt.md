# A late booking exceeded a limit that two payers shared only in an unpaid batch

**Found by** a model that tested [the fix for an unpaid second payer](unpaid-co-payer-hides-limit-debt.md).

**Symptom.** 1,100.00 were instructed under a limit of 600.00, and nothing was recoverable.

**Cause.** `add_limit_excesses` looks for sharing payers only in the batches that have paid the policy.

**Still open, and not attempted.** No index has a policy's unpaid jobs, so a fix must read other batches, and record those reads in evidence.

**Test.** Expected failure: `the_payers_of_a_batch_without_payments_share_the_limit_of_a_late_booking`.
