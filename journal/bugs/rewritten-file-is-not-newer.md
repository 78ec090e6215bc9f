# A file that was rewritten seconds after another had the same time

**Found by** a model that tested the fix of [files in the clock's future](written-file-is-newer-than-clock.md). A model that recomputes stale outputs paid 50,000.00 for 75,000.00, as on machine 4.

**Cause.** A sleep did not advance the clock, and a write added only a nanosecond unless the program had read a status.

**Fix.** A sleep adds its duration to [the counter](../file-times.md) of the clock and the files, and computing adds a second for 33 billion steps.

**Still open** if fewer steps separate the writes, and the model compares whole seconds. There Linux's own answer [depends on the host](../file-times.md#computing).

**Tests.** `file_times_and_the_clock_agree_with_qemu` and `a_long_computation_separates_the_times_of_two_files_as_under_qemu`. Expected failure: `seconds_of_computation_separate_the_times_of_two_files`.
