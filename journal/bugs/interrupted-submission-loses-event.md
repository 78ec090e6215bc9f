# A retry of an interrupted submission had no event

- **Found by:** The tester of histories, a model.
- **Symptom:** `batch submit --event flood` was killed before its declaration. A `--retry-of` it paid, and so did a later attempt under `flood`.
- **Cause:** A batch and its event are two transactions, so the retry inherited no event, and `flood` was a new name.
- **Fix:** `--retry-of` refuses an original with neither a job nor a declaration. A batch never returns to that state, so the check has no race.
- **Rejected:** One action for both. The retry would be refused too, for an unknown batch.
- **Cost:** Such a retry passes its original's option instead, or none.
- **Test:** `a_retry_does_not_lose_the_event_of_an_interrupted_submission`.
