# Start states exceed the documented memory

- **Finder:** the tester of disputes, a model.
- **Symptom:** With stalled disputes on jobs of 1 GiB, a watcher used 3,645 MiB instead of at most 2,791, and a validator 1,081 MiB.
- **Cause:** A worker kept two whole exported states beside its machines, in buffers that grew by copying. A validator buffered a whole state.
- **Fix:** A validator writes a large state to a file, and streams it to the replay process. A worker exports one large state at a
  time, into a buffer of its exact size. The watcher's peak is 1,946 MiB.
- **Cost:** A worker uploads the states of jobs above 128 MiB one after another.
- **Tests:** `state_above_the_capacity_is_not_buffered_in_memory`, `large_states_are_exported_one_at_a_time_and_do_not_block_a_small_state`.
- **Open:** If every thread also has a paused job, a worker still exceeds the formula by its exported states. An export to a file was not
  attempted: it must not block a core on a frozen disk. `exported_states_fit_in_the_base_memory`, which counts permits, is expected to fail.
