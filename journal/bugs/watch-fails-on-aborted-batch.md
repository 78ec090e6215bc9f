# `gerdt watch --batch-id` failed for an aborted batch

**Found by** a model that tested clients.

**Symptom.** It exited with 1, and said that no job matched the selection.

**Cause.** It inferred an empty selection from the counts of settled jobs, and counted aborted ones nowhere.

**Fix.** It counts them for that check.

**Test.** `independent_watcher_succeeds_for_an_aborted_batch`.
