# An honest job waited behind another owner's backlog, and settled unverified

- **Found by:** The tester of the scheduler's fixes, a model.
- **Symptom:** A watcher's lease expired once while its account lacked the job's bond, which a confirmation does not need. The job was not leased again.
- **Cause:** The ledger takes such a job for an unfunded challenge, which an attempted fix ranked behind every owner's jobs without a time limit.
- **Fix:** That attempt to fix [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md) is undone.
- **Test:** `a_confirmation_after_an_expiry_does_not_wait_for_another_owners_backlog`.
