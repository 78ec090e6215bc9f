# An aborted batch was reported as saved

- **Found by:** The payments tester, a model.
- **Symptom:** `batch submit` exited with 0 although 199 of 200 jobs stayed aborted.
- **Cause:** An abort does not change the specification of a complete batch.
- **Fix:** The classification of [submit-succeeds-after-cancel](submit-succeeds-after-cancel.md).
- **Cost:** None beyond that. A repeated submission still keeps the first one's rate.
- **Test:** `an_aborted_batch_cannot_be_submitted_again`.
