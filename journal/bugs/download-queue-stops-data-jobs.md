# One address's downloads kept workers from loading a data file

**Found by** the tester of consensus, a model.

**Symptom.** A client without a key kept 4,000 shard downloads open on each validator. No job with a data file was executed.

**Cause.** The downloads of all addresses shared one queue, which took longer than a client's timeout.

**Fix.** An address, and each group within it, holds at most two positions in that queue.

**Cost.** A reply that waits for memory keeps its position, for up to 2 s.

**Test.** `a_download_does_not_wait_for_the_backlog_of_another_address`.
