# Repair wrote into the damaged segment, and reported `complete`

**Found by** the tester of workers and storage, a model.

**Symptom.** The newest shard file of three validators was deleted in turn, each after the previous one had reported `complete`.
All six stored results were lost.

**Cause.** Appends used a cached descriptor and length, and reads opened the file by name. After a deletion the bytes went to an
unlinked inode, and after a truncation to another offset than the recorded one. New uploads went there too, and were acknowledged.

**Fix.** Each sync and each read compares the length of the file of that name with the expected one. On a mismatch the log closes the
segment and forgets every shard that may lie beyond the truncation, so one read starts the repair of all of them. A repair counts only
the shards that are still present after the sync. Closing the segment only when a read finds damage would not have covered uploads.

Two related reports of `complete` were untrue as well:

- A validator that was catching up replied "no shards" for encodings that it did not know yet, so a repairing peer counted them as lost
  for five minutes. It now replies 503.
- `has_all_data_files` kept its last value while the validator was behind. It is now false.

**Cost.** One `open` and `fstat` per sync, and one `fstat` per read. Shards are not read back, which would read every byte from the device.

**Tests.** `shard_log/damage_tests.rs`. All five failed before the fix.
