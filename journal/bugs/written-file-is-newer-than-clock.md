# Written files lay in the clock's future

**Found by** a model that tested the fix of the file times. A test of a file's age paid 0.00 for 75,000.00. Machine 4, where every time is 0, pays right.

**Cause.** The clock stayed 0, and each alternating write to two files added a second.

**Fix.** The clock and the files [share one counter](../file-times.md). A first fix, in which only a `stat` by path set the clock, missed `fstat` and an earlier read of the clock,
and [let the clock run away](appended-log-advances-clock.md).

**Test.** `file_times_and_the_clock_agree_with_qemu`.
