# Another insurer's payment made a debt

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** 400.00 under a corrected limit of 600.00 had 300.00 recoverable.
- **Cause:** The excess counted every payment with the policy id.
- **Fix:** It counts those of the parties that share the policy.
- **Test:** `only_a_payer_that_shares_a_policy_changes_the_debts_and_the_limit_of_another`.
