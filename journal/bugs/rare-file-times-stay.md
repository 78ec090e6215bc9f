# Three rare operations leave a time unchanged

**Found by** a model that tested [the counter of the clock and the files](../file-times.md). Each made a model pay 100.00 where qemu-user pays 200.00.

| Operation | Cause |
|---|---|
| A timeout of `poll` | `poll_files` does not get it |
| `chmod` and `rename` | `st_ctime` is the time of the last write |
| A write to standard output | It has no node, and so the time 0 |

**Still open, and not attempted.** Each needs a change of the runtime, which has under 1 KB of code space left.

**Tests.** Expected failures: the two that call `assert_file_time_advances`. Standard output has none, because the tests give qemu-user a pipe.
