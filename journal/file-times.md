# File times and the clock share one counter

## Problem

On machine 4 every time is 0, so [a written file was no newer than the dataset](bugs/zero-mtime-keeps-stale-cache.md). Each of three patches left a wrong answer:
[a rewritten file kept its time](bugs/rewritten-file-keeps-mtime.md), [files lay in the future](bugs/written-file-is-newer-than-clock.md), and [the clock ran away](bugs/appended-log-advances-clock.md).

The wrong guess behind them was that two writes must differ in whole seconds. On Linux that depends on the computer's speed, unless the program sleeps between them.
`guests/tests/file_times.c` states what does hold in every run there:

- a written file is newer than the inputs, also in whole seconds, and no older than an earlier one;
- its time lies between the reads of the clock before and after the write, but for a tick;
- 15,000 writes take far less than an hour, and a sleep takes at least its duration.

## Options

| Option | What goes wrong |
|---|---|
| A second for each write that the program may have observed (built, c7f8c42f) | 3,596 appends exhaust a budget of an hour |
| Everything in the second 0, with fractions for writes | In `st_mtime`, the usual field, a written file is no newer than an input |
| The clock starts at 0, and inputs have the time -1 | Models take a negative time for an absent file, which machine 4 gets right |
| The clock jumps from 0 to 1 s at the first write | That write exhausts a budget of under a second, which machine 4 gets right |
| Steps of a nanosecond | `gettimeofday` truncates to microseconds, so files lie in its future |
| **Inputs at 0, the clock from 1 s, a microsecond for each write, and its duration for each sleep** (built) | The clock differs from that of machine 4 |

The other four were rejected by reasoning, and not built.

## Choice

The last. A write takes about a microsecond or more on Linux, so elapsed time lies between that of machine 4, which is none, and that of Linux.
A model on whose time limit those two agree therefore pays the same. No read changes any time.

The other clocks stay 0, because no file is compared with them.

**Cost.** Printed dates differ from machine 4's by a second, and so does the result root of a model that prints one, such as SWMM.
A seed from the real-time clock differs too, except in glibc's `srand(time(0))`, where 0 means 1. Such a model has no repeatable payout on Linux.
A model that counts on long computation between two writes to separate their whole seconds finds them equal, as on machine 4: that [stays open](bugs/rewritten-file-is-not-newer.md).
