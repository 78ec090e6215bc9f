# Start states exceed the documented memory

- **Finder:** the tester of disputes, a model.
- **Symptom:** With stalled disputes on jobs of 1 GiB, a watcher used 3,645 MiB instead of at most 2,791, and a validator 1,081 MiB.
- **Cause:** A worker keeps two whole exported states beside its machines, and a validator buffers a whole state.
- **Fix:** Open, and not attempted. A validator could use a file. A worker's export to a file must not block a core on a frozen disk.
- **Test:** `state_above_the_capacity_is_not_buffered_in_memory`, expected to fail. It covers the validator only.
