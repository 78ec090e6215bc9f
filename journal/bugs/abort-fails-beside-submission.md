# An abort lost the race against a submission

- **Found by:** The known-bugs tester, a model.
- **Symptom:** `batch abort` failed and aborted nothing while 40,000 large jobs were being added.
- **Cause:** The cancellation gave up after 32 attempts to fill gaps, and the abort came after it.
- **Fix:** The saved jobs are aborted first. Only attempts in which the batch gains no job count, so the cancellation
  lasts until it or the submission completes the batch.
- **Cost:** The abort can take as long as the submission.
- **Test:** `an_abort_outlasts_a_running_submission`.
