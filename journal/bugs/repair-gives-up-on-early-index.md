# A repair gave up on an index whose packs were not stored yet

**Found by** a model that read the repair's code. It takes an uploader that sends an index before its packs.

**Symptom.** A validator without its shard counted the index as badly encoded until its next restart, and reported `complete`, even if other validators' later verdicts stored it.

**Cause.** An index is invalid until its packs are stored, but the repair took that for a final verdict.

**Fix.** An index counts as missing, and is repaired only once it is stored.

**Test.** `an_index_is_repaired_only_once_it_is_stored`.
