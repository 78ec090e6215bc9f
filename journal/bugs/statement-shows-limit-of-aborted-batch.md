# A statement showed the limit of an aborted batch

- **Found by:** A model that tested the clients.
- **Symptom:** A mistyped limit stayed the policy's after its batch was aborted.
- **Cause:** It took the newest row, whatever had become of it.
- **Fix:** It uses the current limit of the [policy's account](../policy-account.md).
- **Test:** `only_a_standing_row_that_is_no_repeat_sets_the_current_limit`.
