# A validator reported `complete` for a day after a shard file was overwritten

**Found by** a model that reviewed the fix for [deleted-index-is-not-detected](deleted-index-is-not-detected.md).

**Symptom.** An index that was overwritten at the same length was restored only by the daily scrub, so a restart before it lost the shards.
An overwritten or deleted payload file likewise went unnoticed until a read.

**Cause.** A repair pass compared only the lengths of the indexes.

**Fix.** The log keeps the length and modification time of both files of each segment. Each repair pass restores an index that differs, and
verifies the shards of a payload file that differs, before it publishes the status. An append compares first, so it hides no earlier write.

Rejected: reading every index in each pass (9 MB for a week of results), and payloads that repeat their index entry (a new format).

**Cost.** Two `fstat` per appended shard, and a second `open` per segment and pass. Damage that leaves the modification time, such as a
device's, and damage to a data file's chunk, still need a read or the scrub.

**Tests.** `an_index_that_is_overwritten_at_the_same_length_is_restored_without_a_scrub`, `damage_to_a_payload_file_is_found_without_a_read`.
