# Three rare operations left a time unchanged

**Found by** a model that tested [the counter of the clock and the files](../file-times.md). Each made a model pay 100.00 where qemu-user pays 200.00.

| Operation | Cause |
|---|---|
| A timeout of `poll` | `poll_files` did not get it |
| `chmod` and `rename` | `st_ctime` was the time of the last write |
| A write to standard output | It had no node, and so the time 0 |

**Cause.** Each kind of file had its own code for one time, and the tests had only writes to created files.

**Fix.** `changed_times.c` prints which of the three times each operation changes, for each kind of file and its directory, and which clocks each kind of sleep advances.
44 of its 57 lines differed from qemu-user's. Besides the three above:

- `unlink` kept `st_ctime`, a write changed `st_atime`, and renaming a file to itself changed its directory;
- a file that was renamed to the payout got a new `st_mtime`;
- a sleep until an absolute time had no effect, and no sleep advanced a monotonic clock.

Now every file has the three times, and `times.c` alone sets them. A `ppoll` that nothing would end fails the job, where it returned 0.

**Cost.** None in space: the code for paths, directories, outputs and the payout is compiled without inlining, which leaves 1.3 KB free, where 0.7 were.

**Tests.** `every_operation_changes_the_same_times_as_under_qemu`, `a_poll_that_never_returns_on_linux_fails_the_job`, and the two that call `assert_file_time_advances`.
