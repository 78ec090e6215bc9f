# A cancelled batch of 0.5.0 refused its own file as a retry

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `--retry-of` reported that the file's missing jobs "are not in batch".
- **Cause:** A retry may add jobs only if it has all ids of its original, and those included the unsettled placeholders that the migration keeps.
- **Fix:** A placeholder's name is no id of the original.
- **Test:** `a_batch_with_placeholders_accepts_its_own_jobs_as_a_retry`.
