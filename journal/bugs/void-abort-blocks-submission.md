# A job that a void challenge had aborted blocked its batch's submission

**Found by** a model that read the rule W5. A repeated `batch submit` said that the batch was aborted. So did a repeated `settle`, which then wrote no file for the other jobs.

**Cause.** The client took any aborted job for the owner's abort of the batch.

**Fix.** Only the batch's own mark, or an aborted job without a claim, refuses a submission. An owner cannot abort a job that has a claim.

**Test.** `a_job_that_a_void_challenge_has_aborted_stops_neither_a_submission_nor_a_night`.
