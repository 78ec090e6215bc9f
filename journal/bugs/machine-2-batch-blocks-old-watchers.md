# One job of a later machine version kept old watchers from all later batches

**Found by** the tester of operators' tools, a model.

**Symptom.** After one batch of machine version 2, an idle watcher of release 0.3.0 got no lease of the next night, which it could run.

**Cause.** In a verifier's pool, a batch without a fit worker ended the owner's turn.

**Fix and cost.** The walk skips that batch: see [sibling-deposits-stall-queue](sibling-deposits-stall-queue.md). A new client also
[refuses it](submit-ignores-watcher-version.md).

**Test.** `waiting_jobs::a_batch_of_a_later_machine_version_blocks_neither_pool`.
