# Under protocol version 3, `payment list` showed a hold that the ledger lacked

- **Found by:** The tester of receipts, a model.
- **Symptom:** It called the copy of a paid job `held`, as after `payment hold`. A client of 0.3.0 or 0.4.0 then paid the copy.
- **Cause:** [The earlier fix](version-3-evidence-calls-copy-payable.md) reused the preview's marking, which predicts the holds of this release's run.
- **Fix:** The list shows such a copy as `unexported`, with `paid_in_batch`, and as `held` only with a hold. Exports and previews are unchanged.
- **Cost:** `unexported` has another meaning. Earlier releases still pay a copy without a hold.
- **Test:** `the_list_of_version_3_shows_the_copy_of_a_paid_job_as_held_only_with_a_hold`.
