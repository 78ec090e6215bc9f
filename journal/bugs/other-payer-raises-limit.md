# Another insurer's policy raised a limit

- **Found by:** A model that tested the clients.
- **Symptom:** An export exited with 3, and its advice paid 900.00 under a limit of 600.00.
- **Cause:** Every row with the policy id counted as a raise.
- **Fix:** The current limit of the [policy's account](../policy-account.md) counts only rows with a payer or beneficiary of the job's policy.
- **Test:** `another_payer_raises_a_limit_only_for_the_same_beneficiary`.
