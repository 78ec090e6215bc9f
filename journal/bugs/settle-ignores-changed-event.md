# `settle` accepted a used batch id with another `--event`

- **Found by:** A model that tested the clients.
- **Symptom:** It wrote March's payments as April's, with status 0.
- **Cause:** With a run, it skipped the submission and its checks.
- **Fix:** It compares the declaration and the verifiers in that case too.
- **Test:** `settle_accepts_only_the_first_or_the_current_options_of_its_batch`.
