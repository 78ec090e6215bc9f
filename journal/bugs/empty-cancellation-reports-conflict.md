# A batch that was cancelled without jobs was reported as having different jobs

- **Found by:** The tester of requests, a model, as a lead.
- **Symptom:** Submitting the same file again gave "already exists with different jobs" instead of naming the cancellation. Nothing was spent.
- **Cause:** The check for a cancellation was skipped for a batch without jobs, as for one that was just created.
- **Fix:** It also runs if the batch's `job_count` is 0, which only a cancellation gives.
- **Cost:** None.
- **Test:** `a_cancelled_batch_cannot_be_submitted_again`.
