# A payer's declaration added an unchecked job to another batch's run

- **Found by:** The tester of histories, a model.
- **Symptom:** An export saw a job as a duplicate. Its payer then left the event, and the run paid the job, whose account cost the file its SEPA service level.
- **Cause:** The ledger recorded the height of a change only for the moved batches.
- **Fix:** It records it for the batches that stay, too.
- **Cost:** Such an export must be repeated.
- **Test:** `a_run_is_refused_if_a_payer_has_left_its_event_since_its_observed_height`.
