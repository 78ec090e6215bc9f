# A power loss turned confirmed jobs into missed ones

**Found by** a model that tested `gerdt watch`.

**Symptom.** After a power loss, a run that had exited with 0 exited with 1, and called its jobs `missed`.

**Cause.** The verdicts were never synced.

**Fix.** They are synced before their traces are deleted, and so before the exit. Consecutive verdicts share a sync.

**Cost.** Three syncs for each batch of a poll that finds settlements, on the writer's own thread.

**Test.** `a_trace_stays_until_its_verdict_is_synced`.
