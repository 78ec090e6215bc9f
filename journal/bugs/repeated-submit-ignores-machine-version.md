# A repeated submission ignored its machine version and rate

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** `batch submit --machine-version 3` reported a batch of version 2 as saved, without a warning.
- **Cause:** An existing batch was compared only by its jobs, verifiers and event.
- **Fix:** A stated machine version or rate must equal the one that the batch has declared. A repeated command also warns of
  version 2.
- **Cost:** Release 0.4.0 accepted another `--rate`.
- **Test:** `a_repeated_submission_compares_the_requested_version`, `test_invalid_or_conflicting_option_has_its_error_class`.
