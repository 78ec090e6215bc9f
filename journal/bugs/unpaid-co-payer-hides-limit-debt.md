# A payer without a payment in a batch did not share its policy

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** After a late booking, 1,100.00 were instructed under a limit of 600.00, and nothing was recoverable.
- **Cause:** Debts took the payers that share a policy from a batch's payments, and the limit had left nothing for the second payer.
- **Fix:** They also come from the jobs of each batch that has an instructed payment under the policy.
- **Cost:** If a policy exceeds a limit that is measured again, and has several payers or an excess, a list scans those batches' jobs, and its bundle holds them. That is not timed.
- **Test:** `a_payer_that_its_batch_has_not_paid_shares_the_limit_of_a_late_booking`.
