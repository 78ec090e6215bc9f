# A statement showed the limit that a retry repeats

- **Found by:** A model that tested the new payment code.
- **Symptom:** `policy show` had 100.00 after a raise to 500.00.
- **Cause:** It took the newest row, while the export had another rule.
- **Fix:** Both use the current limit of the [policy's account](../policy-account.md). A bundle of 0.6.0 lacks the rows for that, and keeps the newest row.
- **Test:** `a_retry_hides_no_raised_limit_from_a_statement`, and the payment model.
