# A transient read error at a start deleted intact shards

**Found by** a model that tested the operator's tools.

**Symptom.** After two failed reads of an intact index at their start, three of four validators deleted that segment, and a dataset was lost.

**Cause.** A segment with an unreadable index was registered as empty. Pruning took it for expired, and the index's repair deleted the index, although memory had no entry of it.

**Fix.** Until its index has been read, a segment is neither pruned nor repaired. The checks read it again at doubling intervals, and adopt its entries.

**Cost.** An index that stays unreadable keeps up to 64 MiB of shards on disk.

**Test.** `an_index_that_is_unreadable_at_a_start_keeps_its_files_and_is_read_again`.
