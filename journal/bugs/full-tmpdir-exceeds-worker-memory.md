# A full `TMPDIR` keeps start states in a worker's memory (open)

- **Found by:** A model, as the remainder of [start-states-exceed-worker-memory](start-states-exceed-worker-memory.md).
- **Symptom:** After one failed or slow write, an exported state of 40 MiB stays in memory whole. A worker can exceed its
  [documented memory](../../docs/guides/workers.md#memory) by the largest job's `memory_bytes` and 160 MiB.
- **Cause:** The export is one sequential pass, and its recipients read it at different offsets, so the bytes must be stored somewhere.
- **Rejected:** Failing the export. The dispute would then wait for a replay of the whole job.
- **Not built:** Keeping a window of 8 MiB, and exporting again for each. A state of 1 GiB would take 128 passes, and more with recipients at
  different offsets, so its upload could time out.
- **Untried:** Exporting each range again from the snapshot, which needs an export that can seek.
- **Test:** `exported_states_fit_in_the_base_memory_if_the_disk_is_full` is expected to fail.
