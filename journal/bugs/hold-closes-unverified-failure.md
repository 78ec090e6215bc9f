# A hold made an unverified failure look closed

- **Found by:** The payments tester, a model.
- **Symptom:** `payment list` showed a held, unverified failure as `failed`.
- **Cause:** The rule for the automatic holds of protocol version 3 matched every held failure.
- **Fix:** It applies only to verified ones, and the automatic holds only to failures with a payout.
- **Cost:** None.
- **Test:** `a_hold_does_not_close_an_unverified_failure`.
