# The usual approval refused a run without payments

- **Found by:** A model that tested the clients.
- **Symptom:** `payment approve --bank-details` said that the run names no accounts.
- **Cause:** An empty file has no digest of accounts.
- **Fix:** Such a run takes the option or none.
- **Test:** `a_run_without_payments_is_approved_with_the_usual_bank_details`.
