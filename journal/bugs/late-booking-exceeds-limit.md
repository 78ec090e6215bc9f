# A late booking overpaid a policy, and nothing was recoverable

- **Found by:** The model that wrote the balance.
- **Symptom:** After a rejected 100.00 was booked, the policy had 190.00 of 100.00, with no debt.
- **Cause:** Only the planning of a run compared a total with a limit.
- **Fix:** The [policy's account](../policy-account.md) measures such a payment again, as the last one.
- **Test:** `a_late_booking_beyond_an_aggregate_limit_is_recoverable`, and the payment model.
