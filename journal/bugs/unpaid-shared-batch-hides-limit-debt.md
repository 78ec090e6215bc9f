# A late booking exceeded a limit that two payers shared only in an unpaid batch

- **Found by:** A model that tested [the fix for an unpaid second payer](unpaid-co-payer-hides-limit-debt.md). The payment model then found the same for the current limit.
- **Symptom:** 1,100.00 were instructed under a limit of 600.00, and nothing was recoverable. An export ignored the other payer's raised limit with status 0, or reported a raise that it had taken back.
- **Cause:** Debts, exports and statements each derived the sharing payers from the batches that they happened to read.
- **Fix:** `SharingPayers` has the one rule, for any batch and any confirmation. A reader goes on through the owner's batches while a further link could change its answer.
- **Cost:** None with one payer for each policy id. Two payers that do not share it make a late booking, a lowered limit, or a cut job that the other's newer limit follows, read the jobs of every batch. A bundle then contains them.
- **Tests:** `the_payers_of_a_batch_without_payments_share_the_limit_of_a_late_booking` and `..._share_a_raised_limit`.
