# A full `TMPDIR` kept start states in a worker's memory

- **Found by:** A model, as the remainder of [start-states-exceed-worker-memory](start-states-exceed-worker-memory.md).
- **Symptom:** After one failed or slow write, an exported state stayed in memory whole. A worker could exceed its
  [documented memory](../../docs/guides/workers.md#memory) by the largest job's `memory_bytes` and 160 MiB.
- **Cause:** The export was one sequential pass, and its recipients read it at different offsets, so the bytes had to be stored somewhere.
- **Fix:** The export can seek. After a failed write its machine serves the ranges, and keeps its thread, so it is that thread's running job.
- **Rejected:** Failing the export, which makes the dispute wait for a whole execution. Serving from the snapshot cache, which may be smaller than the state.
- **Cost:** While `TMPDIR` fails, an upload occupies a thread, whose leases get a quarter of it.
- **Tests:** `exported_states_fit_in_the_base_memory_if_the_disk_is_full`, `any_range_of_a_state_equals_that_part_of_its_export`.
  The tests of `exported_state.rs` were rewritten for the new interface, with the same sizes and faults.
