# A replay that is created again is not attested

- **Finder:** a reader of the validator's code, a model.
- **Symptom:** A validator never attested a replay that was deleted and created again between two certified states that it observed.
  A unit test showed it; no network did.
- **Cause:** A task ended when the executed state lacked its row, but `update_tasks` follows certified states, and kept the ended task.
- **Fix:** A task runs until `update_tasks` cancels it, and attests its statement again, which depends only on the key.
- **Cost:** One read per 8 blocks until the cancellation.
- **Test:** `task_attests_a_replay_that_is_created_again_before_its_deletion_is_certified`.
