# Release 0.6.0 against 0.5.0 and the baseline

## Problem

No figure may be worse than that of release 0.5.0 (8dea540) without a reason. One run with 100 validators had suggested that the silent storm was slower.

## Method

One 32-core AMD EPYC virtual machine ran nothing else. The two commits alternated, three times each, and every outcome was compared with local execution. None was wrong.
The commands are those of [the benchmarks](../docs/reference/benchmarks.md). The series took two hours, so the newer commit differs between rows.

**The host is shared.** In the second run of 0.5.0's flood, playing storm and rejoin, the CPUs waited 3,400 s for it. That run reached our timeout of 600 s during its night, so the fifth row lacks a figure.

| Seconds | Newer commit | 0.5.0 | Newer | An ordinary job's delay at p99: 0.5.0; newer |
|---|---|---|---|---|
| 500 stalling sybils, 5 of 16 validators censor | e4763352 | 2.5, 3.4, 2.5 | 2.5, 2.5, 3.0 | 0.5, 1.8, 2.1; 0.6, 1.6, 0.8 |
| 5,000 playing disputes, 3 of 10 censor | e4763352 | 122, 181, 110 | 103, 124, 107 | 0.7, 3.3, 1.8; 0.7, 0.7, 0.8 |
| 5,000 silent disputes, likewise | cce9042f | 214, 204, 192 | 215, 204, 196 | 0.5, 0.8, 0.8; 0.8, 0.7, 0.6 |
| A rejoin with 2.1 GB, until the validator votes | e4763352 | 18.2, 17.9, 18.3 | 17.5, 18.9, 17.8 | |
| The attacked night; liars keep their keys | e4763352 | 41, none, 44 | 34, 33, 33 | |
| The attacked night; the newer liars change keys | 458ac0ea | 51, 38, 41 | **66, 54, 52** | |

The rejoining validator had all shards after 29 to 30 s with 0.5.0, and 30 to 31 s now. The longest gap between blocks meanwhile was 0.3 to 0.9 s, and now 0.5 to 0.9.

**Wrong guess: the silent storm had become slower here too.** Both commits replayed about 21,000 whole jobs and received 18 to 19 GB of start states. What is slower needs
[100 validators and 2,000 workers](catastrophe-at-scale.md#the-silent-storm-against-8dea540-on-the-same-machines).

## What is worse

**The night whose liars change keys is 12 to 16 s longer.** The fifth row flatters the newer commit: it [excludes a convicted key](convicted-executors.md), and so had 4 or 5 disputes instead of over 100.

| The sixth row's runs | 0.5.0 | 458ac0ea |
|---|---|---|
| The floor, s | 35, 29, 28 | 35, 24, 25 |
| Disputes | 137, 109, 132 | 67, 52, 65 |
| The longest wait for a lease, s | 36, 29, 27 | 34, 22, 22 |
| The longest dispute, s | 23, 14, 20 | 27, 25, 25 |

So the work ends earlier, and a few disputes then hold the night. In one more run, 9 of 46 were open when the checks ended, and the last ended 19 s later, 26 s after its challenge.
In each of the last three, the liar made no move, and the game was escalated after 82 blocks. Their challenges came 12 to 24 blocks after the claims.

**The two attacks differ.** The benchmark's liar drains an excluded key, and by the code a drain ends as soon as the key has no task, also with claims that nobody has challenged yet. So this liar is silent in those
games, where 0.5.0's played them all. Any liar could force that delay on either release by not moving. We did not run 0.5.0 against such a liar, nor this release against one that changes keys and plays on.
Every figure with `--liars-change-keys` includes such disputes.

**Workers keep more memory.**

| MiB | 0.5.0 | Newer |
|---|--:|--:|
| A watcher after the silent storm; at its peak | 33; 62 to 70 | 92; 132 to 141 |
| An executor after it; at its peak | 49 to 55; 1,220 to 1,300 | 113 to 119; 1,340 to 1,400 |
| The largest executor's peak in the playing storm | 284 to 375 | 462 to 477 |
| The largest validator's peak in that storm | 215 to 239 | 237 to 246 |

The 60 MiB after a storm match the 64 MiB of finished jobs that each thread now keeps, which [save a tiny job's time in the kernel](engine-patches.md). We did not measure a build without them.
We first blamed the allocator's new `oversize_threshold`. With the old value, a small storm's watcher had the same 95 MiB. The rest of the executors' peaks is unexplained.

A validator's directory has 71 MiB after the silent storm instead of 48, probably because its [log may grow twice as long](tiny-job-cost.md#each-change-alone-1). Its CPU time there is 6 to 9% higher, which we did not profile.

## Against the baseline

[The baseline's night](baseline.md) with 100 validators, 8 executors, one liar and seed 5, on the same machine, alternately. The newer liar changes keys.

| | 94377b37 | 458ac0ea |
|---|---|---|
| Seconds | 113, 87, 89 | 17, 13, 13 |
| The floor | 57, 43, 44 | 2.4, 1.7, 2.0 |
| The window | 12.75 | 3.5 to 4 |
| The validators' CPU seconds | 1,861, 1,332, 1,363 | 509, 387, 392 |

Most of the gain is the translator, and 9 s is the shorter window that its speed allows.
