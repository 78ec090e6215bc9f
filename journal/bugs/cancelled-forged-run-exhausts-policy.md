# A cancelled forged run used up a policy's limit

- **Found by:** A model that tested payments.
- **Symptom:** A row at position 7 of a run with one payment counted for ever.
- **Cause:** A position without a payment got the default state.
- **Fix:** Such a row counts nothing. A row for another policy at a valid position counts until its run is cancelled; `a_payment_uses_only_the_limit_of_its_own_policy` shows that.
- **Test:** `a_policy_row_without_a_payment_uses_none_of_the_limit`.
