# A whole replay left a held penalty bonded for good

- **Found by:** The tester of bonds, a model.
- **Symptom:** A drained executor kept 1.00 bonded after its job was final.
- **Cause:** Only a claim or an abort ended a held penalty (S9). A whole replay settles a job without either.
- **Fix:** The settlement refunds it.
- **Test:** `a_whole_replay_returns_a_held_penalty`.
