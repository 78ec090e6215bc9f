# `--all-shared` had to be run twice

- **Found by:** A model that tested payments.
- **Symptom:** With two jobs under a shared limit, the export asked its question again after `payment release --all-shared`.
- **Cause:** An ambiguous job uses none of its limit, so a later job that fitted had no question until the first was confirmed. The payment model accepted a repeated question if its message named another job.
- **Fix:** The selection also has the later payable jobs of each policy in question. A held job is not confirmed.
- **Rejected:** Letting an ambiguous job use the limit. That changes the plan of every command, and `hold --all-ambiguous` would hold jobs that fit.
- **Tests:** `one_confirmation_answers_for_the_later_jobs_of_its_policy_that_are_not_held`, and the model's rule "one confirmation answers for every job of its batch".
