# A rolling wipe that followed the guides lost a dataset

**Found by** a model that tested the operator's tools.

**Symptom.** Each wipe waited until all validators voted and had a complete archive. 34 of a dataset's 42 encodings were lost.

**Cause.** The guides named only the archive, although `validator-set approve` also waits for shards and data files. No metric or alert covered those.

**Fix.** `status --validator` prints one line, `storage`, from the condition of `validator-set approve`. The guides wait for it, and it has a gauge and an alert.

**Limit.** An encoding that too few validators hold counts as `lost`, not as missing. Otherwise one loss would keep every later repair incomplete.

**Test.** `an_encoding_that_no_validators_can_rebuild_is_reported_as_lost` reads that line while only the archive is complete.
