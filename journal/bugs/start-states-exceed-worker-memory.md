# Start states exceed the documented memory

- **Finder:** the tester of disputes, a model.
- **Symptom:** With stalled disputes on jobs of 1 GiB, a watcher used 3,645 MiB instead of at most 2,791, and a validator 1,081 MiB.
- **Cause:** A worker kept two whole exported states beside its machines, in buffers that grew by copying. A validator buffered a whole state.
- **Failed attempt:** One large state at a time, in a buffer of its exact size. A worker with a paused job on every thread still exceeded the formula.
- **Fix:** A validator writes a large state to a file, and streams it to the replay process. A worker exports through a buffer of 2 MiB to a
  file in `TMPDIR`, and uploads from there. That lowered the watcher's peak from 2,592 to 2,029 MiB.
- **Cost:** A worker uploads the states of jobs above 128 MiB one after another. Its core waits for the disk for at most 0.5 s plus 10 ms per MiB.
  After that, or after a write error, the rest of the state stays in memory, because the dispute waits for it.
- **Tests:** `state_above_the_capacity_is_not_buffered_in_memory`, `exported_states_fit_in_the_base_memory`,
  `a_stalled_disk_blocks_neither_the_export_nor_the_upload`.
