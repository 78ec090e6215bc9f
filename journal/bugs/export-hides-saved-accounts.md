# An export reported no write after it had bound a run to its accounts

- **Found by:** A model that tested the clients.
- **Symptom:** A lost connection gave `UnavailableError`.
- **Cause:** Only the write of a run set the flag for an unknown outcome.
- **Fix:** Every write of the exporter sets it.
- **Test:** `a_failed_read_after_a_run_has_got_its_accounts_is_an_unknown_outcome`.
