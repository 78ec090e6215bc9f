# A watcher that died after releasing a slot kept a lie from a funded one

- **Found by:** The tester of the scheduler's fixes, a model.
- **Symptom:** The verifier received the bond 24 s before the verification deadline. Its second watcher was idle until the lie was final.
- **Cause:** An attempted fix extended a released lease by `base_lease_blocks` + W, and new funds did not shorten it.
- **Fix:** That attempt to fix [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md) is undone.
- **Test:** `a_second_watcher_challenges_after_the_first_releases_the_slot_and_stops`.
