# A policy's statement omitted the payment before its correction

- **Found by:** A model that tested the clients.
- **Symptom:** It had 150.00 owed, 50.00 sent and nothing due.
- **Cause:** The original had no policy, so it was not selected.
- **Fix:** A job without a policy is listed under the one that its key has.
- **Test:** `the_statement_of_a_policy_has_the_payment_before_the_correction_that_adds_it`, and the payment model.
