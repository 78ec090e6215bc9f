# An invalid event or run id was an unknown outcome

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** Python raised `UnknownOutcomeError`, whose remedy is to repeat the call. `rate=-1` was a `TypeError`.
- **Cause:** Only the mempool checked these names, and its refusal proves nothing.
- **Fix:** The client checks them first, and Python checks the range of `rate` and `machine_version`.
- **Cost:** None.
- **Test:** `an_invalid_event_or_run_id_is_refused_locally`, `test_invalid_or_conflicting_option_has_its_error_class`.
