# An export at protocol version 3 checked the copies that it then held

- **Found by:** A review of the clients, by a model.
- **Symptom:** `--dry-run` listed copies of paid jobs as payments, pain.001 of only copies recorded an empty run, and no output said why jobs were held.
- **Cause:** Copies were found only while the run was recorded, after the export's checks.
- **Fix:** The preview and the summary find them too. A warning, or `hold_reason` in JSON, names a job and the batch that has paid it.
- **Cost:** Such an export reads the owner's batches up to three times instead of once. `payment list` and the evidence needed [their own fix](version-3-evidence-calls-copy-payable.md).
- **Tests:** `a_preview_of_version_3_omits_the_copies_that_the_run_holds`, `pain001_of_only_copies_records_no_run_of_version_3`.
