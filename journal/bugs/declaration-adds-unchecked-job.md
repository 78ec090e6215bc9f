# A declaration during an export added an unchecked job to its run

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** A job that the export saw as a duplicate was paid, and its non-SEPA account cost the file its service level.
- **Cause:** `observed_height` bounded the payable heights, but the run took the event of its own block.
- **Fix:** The ledger stores the height at which each batch's event last changed, also through its original, and refuses a
  run that has observed an earlier one.
- **Cost:** One row per declared batch. Such an export must be repeated.
- **Test:** `a_run_is_refused_if_its_event_has_changed_since_its_observed_height`.
