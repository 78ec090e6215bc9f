# A retry under an event's former name paid again

- **Found by:** The tester of sheets and declarations, a model. A regression of [corrected-name-withholds-event](corrected-name-withholds-event.md).
- **Symptom:** A paid night was renamed from `flood` to `flood-2027-01`. A retry with `--event flood` paid again.
- **Cause:** The rename removes the payments from the former name, which then counted as a new event.
- **Rejected:** Keeping the former name as an alias. After a wrong name, the same commands submit another event, whose payment would be omitted.
- **Fix:** [The ledger refuses](rename-races-with-submission.md) a name that no batch has any more. Checks in the client alone failed three times.
- **Cost:** A former name cannot be used again.
- **Test:** `a_retry_under_the_former_name_of_its_event_is_not_paid`.
