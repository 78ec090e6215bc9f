# An abort that had sent nothing was called saved

- **Found by:** The tester of receipts, a model.
- **Symptom:** The link failed after the first scan of a batch without an unclaimed job. `batch abort` said "a part of the abort is saved", or "the abort is saved".
- **Cause:** [The earlier fix](failed-release-applies.md) assumed that the first step always sends an action.
- **Fix:** The error names a write only after a saved `AbortJobs` or a cancellation that has removed jobs.
- **Cost:** None.
- **Test:** `an_error_of_an_abort_that_has_sent_nothing_is_that_of_a_read`.
