# `settle_batch` did not warn about missing bank details

- **Found by:** A model that tested the clients.
- **Symptom:** The night ran, and then no file was written.
- **Cause:** The binding dropped every event.
- **Fix:** The waiting thread issues the warning.
- **Test:** `test_missing_bank_details_give_a_warning`.
