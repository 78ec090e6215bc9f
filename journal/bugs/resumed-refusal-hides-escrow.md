# The refusal of a repeated submission said that nothing was spent

**Found by** a model that tested migrations.

**Symptom.** The incomplete batch held its whole escrow, and the message did not name it. No release has it.

**Cause.** The [check of a repetition](resumed-submission-closes-late.md) reused the error for a new batch.

**Fix.** Its own error names the batch, its saved jobs, its limits and `batch cancel`.

**Cost.** None.

**Test.** `a_batch_that_cannot_close_within_a_day_needs_a_confirmation`.
