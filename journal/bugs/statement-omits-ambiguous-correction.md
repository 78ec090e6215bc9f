# A policy's statement did not add up, and had no pending job

- **Found by:** A model that tested payments.
- **Symptom:** A job was paid 100.00, and its correction had a mistyped policy id. `policy show` printed 0.00 owed, 100.00 unconfirmed and no pending job. No payment was wrong.
- **Cause:** The ambiguous correction carries what is owed and counts as pending, but is a row of the other policy.
- **Fix:** The paid job is pending while such a row has a question. `owed` still omits that row until then.
- **Test:** `a_paid_job_is_pending_while_its_correction_under_another_policy_is_ambiguous`.
