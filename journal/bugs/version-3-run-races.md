# Concurrent exports at protocol version 3 paid a job twice

- **Found by:** A model, while it fixed [version-3-pays-copies](version-3-pays-copies.md).
- **Symptom:** Two batches with the same job were exported at once, and both runs paid it.
- **Cause:** Each export checked the other batch before either run was in a block. Version 3's rules cannot change.
- **Fix:** Before that check, an export records a named transfer to itself. Its height orders the exports, and the later one
  holds the jobs that are payable in the earlier one's batch. For unsettled ones, [it fails](ticket-holds-retry-of-unsettled-job.md).
- **Rejected:** Holding the other batch's copies: two exports can hold each other's. Holding unsettled jobs around the run: that overwrites the owner's
  decisions, and a crash leaves them held. Omitting jobs from the file afterwards: released clients would write another file for the same run.
- **Cost:** One more transaction for such an export. An export or preview at version 3 reads the jobs of all the owner's batches.
  After an interrupted export, other batches hold its jobs, which their previews do not show, and its repetition pays them.
- **Still open:** A run of version 3 covers everything that is payable when it executes, and no transaction can make it conditional.
  So the check misses a NaN loss that settles after it, and a copy that is released after it.
- **Tests:** `concurrent_runs_of_version_3_pay_a_job_once`, `runs_of_version_3_pay_a_job_once_if_it_settles_after_their_checks` and its `concurrent_` variant,
  `a_retry_of_version_3_pays_a_job_that_a_finished_export_has_left_out`.
  `runs_of_version_3_pay_a_job_once_if_it_becomes_payable_after_their_checks` is expected to fail.
