# Dataset reads inflated a dissection's undo log

**Found by** a model that tested the machine.

**How it showed.** An honest watcher peaked at 2,067 MiB in a dispute about a job of 8 MiB that reads its dataset in a loop.

**Cause.** One log covered 2^21 steps, and a step that reads a dataset adds 32 entries instead of one.

**Fix.** For a job with a dataset, one log covers 2^16 steps, which is at most 32 MiB.

**Cost.** Such a job's dissection hashes a page once for each log that changes it.

**Test.** `the_dissection_of_reads_in_nearly_every_step_needs_little_memory`.
