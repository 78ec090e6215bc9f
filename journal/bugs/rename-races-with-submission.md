# A retry joined a name just after its rename, and paid again

- **Found by:** The tester of histories, a model.
- **Symptom:** `batch submit --event flood` ran beside a rename of the paid `flood`. Both succeeded, and the retry paid.
- **Cause:** Only the client checked for a former name.
- **Fix:** The ledger counts the batches of each name, and refuses a name whose count has returned to 0. The client's rules for reusing one are removed.
- **Rejected:** Refusing only a join that has not observed the departure. It keeps those rules, which had failed twice.
- **Cost:** One row per name. Undoing a rename, or correcting swapped names, needs an unused name. A submission that loses the race leaves an empty batch, to be resumed under the current name or cancelled.
- **Test:** `no_batch_joins_a_name_that_its_last_batch_has_left`.
