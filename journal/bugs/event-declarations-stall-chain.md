# One account's event declarations stopped all blocks

- **Found by:** The tester of consensus, a model.
- **Symptom:** 8,000 declarations of batches with 256 retries each stopped four validators for 20 s.
- **Cause:** Each was estimated at 20 µs, so every leader selected them all and missed its timeout.
- **Fix:** The estimate is 18 µs for each batch that a declaration can update.
- **Rejected:** Counting the batch's present retries. Earlier declarations of the same block can add more.
- **Elsewhere:** Runs, payment decisions, jobs with several verifiers, and the actions of an executor that can list owners have higher estimates. An abort
  no longer reads the inputs of jobs that were added under version 5.
- **Cost:** A block holds about 140 declarations, and each pays for at least 4 KiB of work.
- **Tests:** `the_estimate_of_a_declaration_covers_the_most_batches_that_it_can_update`, `the_estimate_of_a_release_covers_the_rows_of_a_redundant_duplicate_release`,
  `an_abort_is_charged_for_the_longest_inputs`, `a_registration_is_charged_for_the_owners_that_it_replaces`.
