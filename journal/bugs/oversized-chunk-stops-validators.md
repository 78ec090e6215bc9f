# An oversized chunk stopped every honest validator

**Found by** the tester of workers and storage, a model.

**Symptom.** A faulty endpoint served the chunks of a pending data file of 256 MiB, of which one was a byte too long. Every honest
validator exited with `result storage failed: shared data has 268435457 bytes`, and again at each start.

**Cause.** The upload path checked a chunk's length, and the copy path only its hash, which the manifest's author chooses. The size
error of the concatenated file then became an I/O error, and every I/O error of the storage service was fatal.

**Fix.** `download_chunk` rejects an oversized chunk. `verify_file` treats a file that is too large as a false manifest, so a validator
that already holds such chunks starts, and deletes them when the upload is abandoned.

The other paths to `report_fault` were read. Outside result storage they carry only errors of the state store or of consensus. Inside it,
three more errors were fatal without a fault that needs a stop:

- A shortage of file descriptors or memory, which others can cause. A handler now replies 503, and a loop starts again after a second.
- A read error on a shard or chunk, which the scrub would meet at every start. It is damage, and is repaired.
- Deleting an expired file that was already gone.

**Cost.** None.

**Tests.** `a_validator_starts_with_chunks_that_exceed_the_limit_of_a_data_file` (it failed with the error above),
`an_oversized_chunk_is_rejected_although_its_hash_matches`, `only_a_disk_fault_ends_a_loop`,
`the_log_continues_after_a_shortage_of_file_descriptors` and `pruning_accepts_a_deleted_segment`. No test injects a read error.
