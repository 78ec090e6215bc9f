# A deleted shard index went unnoticed until the restart that needed it

**Found by** the tester of upgrades, a model, in the fix for [repair-into-damaged-segment](repair-into-damaged-segment.md).

**Symptom.** The indexes of three of four running validators were deleted in turn. All reported `complete`, and after a restart none of
six results could be downloaded.

**Cause.** Only a start read an index. Reads and the scrub used the locations in memory.

**Fix.** Each repair pass compares every index's length with the expected one, and the scrub reads them. Missing entries are written
again from memory. Forgetting the shards and repairing them from peers was rejected: their payloads are intact, and peers may have the
same damage.

**Cost.** One `open` and `fstat` per 64 MiB segment and repair pass.

**Tests.** `a_deleted_or_truncated_index_is_restored_before_a_restart`, `the_scrub_restores_an_overwritten_index_entry_once`.
