# After an outage `settle` read a pipe of bank details again

- **Found by:** A model that tested the clients.
- **Symptom:** It exited with `no header row`.
- **Cause:** Each attempt loaded the details.
- **Fix:** They are loaded once, and only a regular file is read again.
- **Test:** `settle_keeps_piped_bank_details_through_an_outage`.
