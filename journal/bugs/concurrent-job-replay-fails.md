# `gerdt job replay` failed if another payer bought the last extension

**Found by** a model that tested workers.

**Symptom.** Concurrent commands exited with 1, although the job was replayed.

**Cause.** The command excused only a duplicate, and the replay had settled the job by then.

**Fix.** Any outcome is a success once the last extension is bought.

**Test.** `concurrent_payers_of_one_replay_all_succeed`, which depends on a race to fail without the fix.
