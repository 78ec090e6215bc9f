# An export held jobs without a reason

- **Found by:** A review, by a model.
- **Symptom:** After an interrupted export under protocol version 3, another batch's export held its copies of the jobs, and did not say why.
- **Cause:** The hold considered the earlier export's ticket, but the reason only recorded runs.
- **Fix:** The summary names the batch whose export is unfinished.
- **Cost:** Before version 4, an export with other held jobs reads the owner's batches once more.
- **Test:** `an_export_of_version_3_names_the_interrupted_export_for_which_it_holds_a_job`.
