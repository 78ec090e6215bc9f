# A declaration hides the policy under which a job was paid (open)

- **Found by:** The payment model, in seed 1002539 of 3,000 focused ones.
- **Symptom:** A retry without policy columns is paid under the period of a correction, and then declared a retry of the original. A correction with the original's period pays the rest, so one job gets 120.00 although each period allows 90.00.
- **Cause:** The payment's row in the index never moves, but the question about a moved payment derives its policy from today's declarations.
- **Not attempted:** The question needs the policy as of the payment's run, from the past declarations or the index. Refusing the declaration would keep a wrong one from being replaced.
- **Test:** `a_declaration_does_not_hide_the_policy_that_a_payment_has_inherited`, which is expected to fail.
