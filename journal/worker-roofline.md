# The workers' roofline in a night

## Problem

The attacked night took 101 s against a floor of 56.7 s. Each 8-core machine runs 42 executors and 8 watchers, which used about 1.3
floors. We suspected fixed costs: an executor runs only 20 jobs, and warms up its translator for three programs.

## The model

One such machine: 4 validators on other cores, and the 50 workers pinned to 8 cores with `taskset`. *Attacked* adds 4 lying, 2 hoarding
and 2 slow executors.

```sh
gerdt bench jobs --job-count 850 --min-steps 250000000 --seed 41 > jobs.csv
gerdt devnet create --dir net --executors 42 --watchers 8 --watch-cores 8 --worker-hosts localhost
taskset -c 0-23 gerdt devnet start --dir net
taskset -c 24-31 gerdt devnet start --dir net --host localhost
gerdt bench night --network net --jobs jobs.csv --expected expected.json --worker-cores 8 --work-cpu SECONDS
```

It has no wide-area latency, 4 shards instead of 100, and too few hoarders to show their tail. It is also noisy: 18 nights of one
binary, three at a time on an otherwise idle 32-core machine, took 117 to 153 s. (They were meant to be six variants. A copied build
directory had kept the old binary.) So variants ran at the same time, on rotating sets of cores.

## Where the time goes

Core-seconds from `perf` for the calm night of 850 jobs, before any change, at a load average of 20 to 24 on 32 Zen 5 cores.

| | Twice `run-local` | Workers | Excess, % of the floor |
|---|--:|--:|--:|
| Translated code | 585 | 566 | Within the noise |
| Entering it after each prefetch | 14 | 15 | 0.1 |
| Merkle hashing | 3.7 | 12.6 | 1.4 |
| Zeroing pages | 5.7 | 5.3 | 0 |
| The rest of the kernel on compute threads, mostly the core queue's polls | 7 | 20 | 2.1 |
| Erasure coding and shard hashes | 0 | 2.1 | 0.3; 0.7 at 100 shards |
| Interpreter, profile, translation and proofs | 0.1 | About 1.5 | 0.2 |
| Copies and the rest of the compute threads | 5 | 9 | 0.6 |
| Daemons: certificates 5.5, kernel 5.8, the rest 5.8 | 0 | 17 | 2.8 |
| The allocator's purging | 0 | 1.4 | 0.2 |
| **All** | **620** | **650** | **8, without the first row** |

The guess was wrong: the warm-up is 0.2%, because the three kernels are tiny. `scatter` is a third of the steps and 70% of the floor. It
waits for memory, so its time varies by 25% with the machine's other load, which is more than all the rows above.

The attack adds two costs. Thread CPU time by kind of work, over 12 nights of 500 or 700 jobs with the core queue:

| Work | % of the workers' CPU |
|---|--:|
| Dispute moves of both parties | 4 to 9 |
| Runs that were cancelled because a late lease's second holder, or the first, claimed | 0.4 to 7 |
| Checkpoints and snapshots of completed runs | 3 to 3.5, of which the floor has a third |

So the roofline of the attacked night is about 1.1 floors: the floor, the checkpoints that the protocol requires, and for one job in ten
two more runs up to the lie. On the reference cluster workers now use 65 s in user mode and 6 s in the kernel, tunnels included, for a
floor of about 58 s: 1.23.

## Options

Seconds for the attacked night, in three runs. Shares are the cores of executors and of watchers while both wait.

| 500 jobs, floor 51 to 57 s | Night | 97% claimed | Cancelled runs, core-seconds | Completed runs of 1,000 |
|---|---|---|---|---|
| No core queue | 81, 73, 80 | 56, 49, 52 | 91, 81, 88 | 1,006 to 1,018 |
| Watchers first | 69, 63, 65 | 64, 59, 60 | 10, 5, 9 | 963 to 983 |
| Shares 6:2 | 70, 69, 74 | 45, 42, 45 | 3, 5, 2 | 1,001 to 1,005 |

| 700 jobs, floor about 80 s | Night | 97% claimed | Idle, core-seconds | Kernel | Page faults, millions | Suspensions |
|---|---|---|---|---|---|---|
| Before: claimed checks first, polling, purge after 1 s | 120, 113, 113 | 108, 104, 103 | 13, 9, 12 | 27, 17, 24 | 1.6, 1.7, 1.8 | 329, 309, 313 |
| Shares 6:2, waking, purge after 10 s | 120, 113, 116 | 78, 74, 82 | 22, 22, 19 | 20, 18, 10 | 1.3, 1.3, 1.1 | 203, 178, 139 |
| **The same with 5:3 (chosen)** | 118, 109, 114 | 86, 83, 86 | 18, 15, 11 | 28, 11, 11 | 1.3, 1.2, 1.2 | 192, 220, 120 |

- **Shares.** On the cluster, checks that kept pace let the last first leases go out near the end, and hoarders then added 18 s on idle
  machines. If the executors end early, those leases become late while the cores still run checks. The model cannot show that gain, only the
  cost: a watcher's prefetch window has shrunk to its share, and cores idle until it grows.
  - With 6:2 (b8befd9), the cluster's claims ended at 52 to 58 s and its checks at 81 s. The hoarders' tail was hidden, and cores idled
    for about 1 s in all. The night fell from 119 to 95 s, but that build also had a faster ledger, held uploads and earlier late leases.
  - The tail needs 9 s, not 27, so we chose 5:3.
  - "Watchers first" looks fastest, but starves executors until the verifier claims first. It left out 2 to 4% of the runs.
  - Ordering by lease age alone divides the cores by each role's number of processes. It was not measured again.
- **Waking.** A job that ends sends its successor a datagram. By arithmetic, 42 waiting jobs poll 170 times a second instead of 1,100.
  Waking and purging were not measured apart. The kernel's median fell from 24 to 14 core-seconds, about 1.5% of the floor.
- **Purging after 10 s**, jemalloc's default, removes a quarter of the page faults here, and half of a validator's. It is the probable
  reason why a defender with a full cache now peaks 19 to 29% above it, where an earlier storm measured 15%.
- **Freeing a short job's snapshots when its disputes end.** They stayed until the cache was full: the mean worker peaked at 135 MiB
  in the attacked night and at 73 MiB in the calm one. Its gain in time was not measured; by the cluster's profile it is under 1%.

| Not built | Why |
|---|---|
| A snapshot at every checkpoint, to shorten disputes | A copy per segment costs every job about 1 to 2% with a reused buffer. It saves 4% of a watcher's time, and only if one claim in ten is a lie |
| A watcher that skips checkpoints or the shard commitment when the final state agrees | It would bond on hashes that it has not computed |
| Sharing translations or verified certificates between processes | 0.2% and 0.9%, for trust in a neighbour's memory |
| Fetching programs before the first lease | Specifications took 0.2 s from a distant validator, and 3 to 8 ms since clients choose a near one |
| A cheaper liar | It would speed up only the benchmark |

## What stays

| Switched off | Effect | Verdict |
|---|---|---|
| The core queue | The night takes 4 to 11 s longer than with 6:2. Time-sliced jobs are late, and a sixth of the CPU goes to runs that are cancelled | Kept, and [deleted later](shared-cores.md#the-queue-was-deleted) |
| The prefetcher | `run-local` takes 278, 247 and 245 s instead of 229, 206 and 203: `scatter` is 30 to 34% slower | Kept |

There is one allocator, jemalloc, with two options and no re-execution.

## Left

- Longest first puts two thirds of the disputes into the last 14 s. On the cluster the night's last 8 s had one busy core on each of three
  machines, while defenders waited up to 9 s for moves. Those are probably one-thread liars with dozens of games each.
- The ledger does not know that six workers share a core, so the first long leases are late and some run twice.

## A job of the catastrophe

We suspected that erasure coding, uploads and polls explained why executors ended 18% after their floor with 100 validators. They do not.

600 of its jobs ran at cce9042f on 13 validators, beside an honest executor, a liar and a watcher of three threads each. The watcher played 258 disputes. Figures are CPU-s
from `perf`, in one run on a busy machine, whose load changes the speed of translated code. So compare each row with the first of its column.

| | `run-local` | The honest executor | The watcher |
|---|--:|--:|--:|
| Translated code | 73.5 | 53.8 | 132.4 |
| Merkle hashing | 1.2 | 1.7 | 20.7 |
| Copies and comparisons | 1.0 | 1.2 | 5.1 |
| The kernel, on compute threads | 0.4 | 0.5 | 5.6 |
| Translator, interpreter and the rest of those threads | 0.7 | 0.9 | 5.6 |
| The daemon, in 230 s | | 1.6 | 5.9 |
| **Over the translated code** | 4.4% | 11% | 32% |

With 100 shards, a commitment takes 0.4 to 0.7 ms, an upload encodes once more, and its requests [took 1.6 ms](result-transfer.md#small-results). That is about 1% of a 228 ms job.
A dispute costs the watcher about two jobs, a quarter of it for hashes.

The larger losses were idle cores and repeated executions:

| Loss | Change |
|---|---|
| No prefetched lease behind jobs of several seconds | [The expected wait](wide-prefetch.md) |
| Up to 5 s on few cores after each start | [No core queue](shared-cores.md#the-queue-was-deleted) |
| Held results that a kill loses | [An earlier release](result-transfer.md#holding-r10) |
| A dispute's first move executes its segment again | None. It needs 15 hashes of every job's memory in advance, or to know who lies, and a convicted key now gets no leases |
