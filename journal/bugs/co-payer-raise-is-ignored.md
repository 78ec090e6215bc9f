# A co-insurer's raise counted only for the export

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** 300.00 were recoverable with 1000.00 of 1000.00 instructed.
- **Cause:** Debts and statements looked only for the job's own payer.
- **Fix:** They add the payers that one batch has under the policy.
- **Test:** `only_a_payer_that_shares_a_policy_changes_the_debts_and_the_limit_of_another`.
