# Leaders shed load while most validators were idle

**Found by** a model that read the block log of a run with 100 validators.

**Symptom.** One block in eight had 212 KB on average while jobs waited.

**Cause.** A leader without its grandparent's state after 120 ms counted all unexecuted blocks as unapplied, and only its own.

**Fix.** It counts from the latest state that it has in memory, or that the parent's header proves for a quorum. See [the pipeline](../block-pipeline.md).

**Cost.** A slow validator gets no relief from its own blocks.

**Test.** `a_leader_sheds_load_only_if_neither_it_nor_a_quorum_has_a_recent_state`.
