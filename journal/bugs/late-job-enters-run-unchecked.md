# A late job entered a run unchecked

- **Found by:** The known-bugs tester, a model.
- **Symptom:** A job outside SEPA settled between an export's checks and its transaction, and removed the service level
  from the file.
- **Cause:** A run ended at the block of its transaction.
- **Fix:** `RecordObservedRun`, of protocol version 5, ends the run after the height that the export read before its
  checks.
- **Cost:** Such a job waits for the next run. Nothing changes before the activation.
- **Test:** `a_run_omits_what_became_payable_after_its_observed_height`.
