# A former name came back and ignored an unnamed payer

- **Found by:** The tester of histories, a model.
- **Symptom:** The only batch of `flood` became a retry of an unnamed payer. Another batch took `flood`, and a retry under it paid again.
- **Cause:** Reusing a name needed a confirmation only for named batches, and the name kept its statement that older unnamed batches are other events.
- **Fix and cost:** Those of [rename-races-with-submission](rename-races-with-submission.md).
- **Test:** `a_name_is_former_after_its_batch_becomes_a_retry_of_an_unnamed_payer`.
