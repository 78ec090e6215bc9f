# The reserve for a challenge expired between two visits, and the lie became final

- **Found by:** The tester of the scheduler's fixes, a model.
- **Symptom:** A verifier received the bond for a challenge in time, but only confirmed another owner's longer jobs.
- **Cause:** An attempted fix leased those jobs first. The reserve was renewed only when a watcher was ready, just after a confirmation had locked
  the balance, and expired before the next one.
- **Fix:** That attempt to fix [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md) is undone.
- **Test:** `a_verifier_that_receives_the_bond_challenges_during_another_owners_long_jobs`.
