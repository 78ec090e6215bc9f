# Each append to a log added a second to the clock

**Found by** a model that tested the fix of [files in the clock's future](written-file-is-newer-than-clock.md). A model with a budget of an hour stopped early, and paid 3,596.00 for 5,000.00. Machine 4 pays right.

**Cause.** A write added a second if the program had read a status, which glibc does for every stream, and `stat` copied that time to the clock.

**Fix.** A write adds a microsecond to [one counter](../file-times.md) for the clock and the files.

**Cost.** The real-time clock starts at 1 s instead of 0.

**Test.** `file_times_and_the_clock_agree_with_qemu`.
