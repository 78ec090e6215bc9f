# The wrong original of a paid retry stayed a duplicate

- **Found by:** The tester of the event rules, a model.
- **Symptom:** A batch with a mistyped `--retry-of` paid. After the correction, the jobs of the batch that it had named were still `duplicate`.
- **Cause:** A declaration indexed the batch's payments under the new event, and left them under the former one.
- **Fix:** If batches stay in the former event, which the owner confirms, the check removes those rows. It then indexes the remaining batches again,
  because a row holds only one of an event's payers.
- **Cost:** The declaration pays for one check per remaining batch that has a run.
- **Tests:** `a_wrong_original_is_paid_after_a_run_has_excluded_its_job`, `two_paid_events_stay_paid_after_their_merge_is_corrected`.
