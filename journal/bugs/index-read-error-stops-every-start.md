# A read error on one shard index stopped every start

**Found by** the tester of upgrades, a model.

**Symptom.** With `EIO` on one index, the validator exited at each start, and named no file.

**Cause.** A read error on a payload counted as damage, but one on an index as a fault of the whole disk.

**Fix.** Such an index counts as empty, so its shards are repaired from peers. A running validator replaces it from memory.

**Cost.** A transient read error at a start repeats the download of up to 64 MiB of shards.

**Test.** `an_unreadable_index_costs_only_its_own_shards_at_a_start`.
