# One badly encoded result blocked the replacement of a dead validator

**Found by** the tester of operators' tools, a model.

**Symptom.** After a restart, a healthy validator reported `repairing; 1 missing` for as long as another was dead, although every result
could be downloaded. `validator-set approve` refused to replace the dead one.

**Cause.** Nobody can rebuild the shards of a bad encoding, so too few were left to prove it bad again, and the verdict was only in memory.

**Fix.** When too few shards are served, the repair downloads the result from the job's other stored encodings. Those bytes either rebuild the
shard or prove the encoding bad. Storing the verdict was rejected, because it would not survive a lost disk. Skipping an encoding whose job
has another was rejected, because the other may be the bad one.

**Limit.** A result that no encoding yields still counts as missing while a holder is silent, since that holder may have the missing shard.

**Test.** `a_bad_encoding_with_too_few_shards_does_not_keep_the_repair_incomplete`.
