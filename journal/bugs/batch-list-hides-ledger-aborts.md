# `batch list` says `settled` after the ledger's aborts (open)

- **Found by:** The model that fixed [the event](void-abort-event-says-settled.md).
- **Symptom:** The ledger had aborted jobs after void challenges, and the list showed their batch as `settled`.
- **Cause:** The list reads only the batch's row, which such an abort does not mark.
- **Not attempted:** Reading the jobs would cost a year's list 14.6 million rows. The fix is a third `Termination` in protocol 7, which holds no payment and which a cancellation overrides.
- **Test:** `a_batch_with_a_job_that_the_ledger_has_aborted_is_not_listed_as_settled`, which is expected to fail.
