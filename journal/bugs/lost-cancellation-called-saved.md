# A cancellation that had sent nothing was called saved

- **Found by:** The tester of receipts, a model.
- **Symptom:** A submission completed the batch during `batch cancel`, whose last read then failed. It said "the cancellation is saved", and every job ran.
- **Cause:** [The earlier fix](failed-release-applies.md) inferred a write from the batch being partial at the first read.
- **Fix:** An attempt returns whether it has saved an action. Without one, the error is that of a read or, after a failed attempt, of an unknown outcome.
- **Cost:** None.
- **Test:** `an_error_of_a_cancellation_that_a_submission_has_preceded_calls_nothing_saved`.
