# The question about a changed policy named a batch without one

- **Found by:** The independent model of payments, with seed 7130.
- **Symptom:** The advice asked for the policy of a payment, and named a retry whose file had no policy columns.
- **Cause:** The question named the paying batch, which may have inherited its policy.
- **Fix:** It names a batch whose own row has that policy.
- **Test:** `the_question_about_a_changed_policy_names_the_one_that_its_payment_has_inherited`.
