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
A model on whose time limit those two agree therefore pays the same.

**Cost.** Printed dates differ from machine 4's by a second, and so does the result root of a model that prints one, such as SWMM.
A seed from the real-time clock differs too, except in glibc's `srand(time(0))`, where 0 means 1. Such a model has no repeatable payout on Linux.

## Computing

Computing took no time, so [an hour of it did not separate two files](bugs/rewritten-file-is-not-newer.md). No deterministic clock can give Linux's answer in every case, because Linux has no single one.
These ran under qemu-user 7.2 on one busy AMD EPYC:

| Program between two writes | Steps | Seconds | Steps in a microsecond | The whole seconds differ |
|---|--:|--:|--:|---|
| 50 million divisions | 0.35 billion | 0.21 to 0.30 | 1,500 | In 2 of 10 runs |
| The same binary, with `-singlestep` as a slower host | 0.35 billion | 2.84 | 120 | Always |
| 500 million divisions, the expected failure | 3.5 billion | 2.27 | 1,500 | Always, but not on a host that is 2.3 times as fast |
| Independent additions | 4.1 billion | 0.32 | 12,800 | In a third, by its duration |
| Floating-point divisions | 0.12 billion | 0.50 | 240 | In half, by its duration |

So one binary has both answers, even on one host. And no rate fits that host: the fourth program has more steps than the third, and takes a seventh of its time.

| Steps in a microsecond | What goes wrong |
|---|---|
| Infinite, as before | Any length of computing leaves two files in one second, and a model that computes until a deadline never stops |
| A typical rate, such as 2,000 | It would pass the expected failure. But the additions would take 2 s, so a model whose budget is six times what it needs would stop early, and pay less than on Linux and on machine 4. [That has happened](bugs/appended-log-advances-clock.md). Not built |
| 16,384 | Our first guess at a bound, until qemu-user reached 12,800 |
| **32,768** (built) | Computing that takes between a second and a few minutes on Linux may take under a second |

**The promise** is a bound: between two points of a job, at least 1 s passes for every 32.8 billion steps, and no more passes than on any host below that speed.
So elapsed time still lies between that of machine 4 and that of Linux, and a model on which those agree pays the same.

The runtime gets the steps from a new call of the machine, `0x4703`. They are part of the state already, so the state and its witnesses keep their formats.

The monotonic clocks use the same counter. Had they counted only sleeps, a model that computes and then sleeps until a deadline would have added its computing twice. Processor time stays 0.

**Cost.** A model that prints its elapsed time now prints more than 0, so its result root differs from machine 4's. That holds for the log of SFINCS, whose other files are unchanged.
Each write and each read of a clock leaves translated code once more. A million `pwrite`s of 8 bytes take 0.81 s instead of 0.57, and a million reads of the clock 0.68 instead of 0.49. [Real models](machine-5.md#real-models) show no difference.
