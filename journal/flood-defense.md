# The cost of defending against a flood

## Problem

Five rounds of a flood each ran nearly the whole job again. On a 10^12-step `scatter` job the defender was in round 3 after 45 minutes, and on a
10^10-step one it needed 98 to 133 s against a target of 30 s. [engine-commitments.md](engine-commitments.md) has the earlier attempts and the machines.

## Long jobs: the order of moves

We compared policies in a model of the cache and the scheduler, with 500 games and room for 62 snapshots. Figures are passes over the job.

| Policy, with a round trip of 3.5 s | 10^10 steps | 10^12 steps |
|---|--:|--:|
| Circular scan | 4.0 | 4.8 |
| Every later round first | 5.3 | 1.5 |
| Only those within 1/512 of the job from a snapshot | 4.2 | 1.9 |
| The same, the latest half of the cache protected, and 1, 2 or 4 snapshots per dissection | 4.1, 4.3, 4.3 | 1.5, 1.3, 1.9 |

We chose two snapshots. A short job has more games in flight than the cache has snapshots, so it keeps the scan. The gain depends
on the round trip: 2.9 passes at 15 s and 4.7 at 100 s. It also needs the cache: 3.7 passes with 15 snapshots.

Spilling snapshots to disk would not depend on the round trip. We did not build it: it needs 6 to 8 GB per flooded job of 16 MiB, on disks
that validators may share, and challengers who are that slow can force a replay anyway.

`gerdt bench flood --kernel scatter --steps 100000000000 --executors 1 --game-blocks 20000 --timeout 1500`, four validators, busy Zen 5, one
run each, before prefetching. The executor's time includes hashing and the benchmark's ordinary jobs.

| | One run of the job | Resolution | Executor's CPU |
|---|--:|--:|--:|
| 0.2.0 | 117 s | 651 s | 630 s |
| The new order and the undo log | 131 s | 283 s | 240 s |

## Short jobs: the cost of each round

`gerdt bench vm --dispute-kernel scatter`, in which all sybils answer before the next round. CPU seconds.

| | 0.2.0 | 0.3.0 |
|---|--:|--:|
| `scatter`, busy Zen 5 | 97, 128, 106 | 51, 43, 37 |
| `scatter`, quiet Zen 3 | 109, 119, 124 | 75, 106, 85 |
| `stencil`, Zen 5 | 17.1, 17.6, 16.6 | 16.3, 16.1, 14.8 |
| `montecarlo`, Zen 5 (0.3.0 in a driver) | 7.0, 6.9, 7.0 | 6.2, 6.5 |

Own gains, from a driver with a ninth of the job and of the sybils, on Zen 5:

| Change | Seconds |
|---|--:|
| Undo log, round 4 precomputed in round 3, partial snapshots of leaves: four passes instead of five | 9.7 and 9.7; 0.2.0's 102 s scale to 11.0 |
| [Prefetching](engine-prefetching.md), in the interpreter too | 8.8 and 9.1 to 5.2 and 5.4 |
| The two-stream kernel for leaves and nodes, with G in assembly | 5.2 and 4.6 to 4.6 and 4.0 |
| A merge of versions without unpredictable branches, and prefetched leaves | Round 3: 1.65, 1.50, 1.56 to 1.41, 1.36, 1.44 |
| One snapshot per part if the state is small (two per dissection had slowed `montecarlo`) | Whole `montecarlo` job: 8.1 and 7.4 to 6.2 and 6.5 |

`scatter` still misses the target. The roofline takes a prefetched pass as 2.5 s, and the kernel's best 4.8 ns per compression, which is 1.6 ms for 16 MiB.
The measured column is the driver's best whole run.

| Round | Work besides one pass | Roofline | Measured |
|---|---|--:|--:|
| 1 | 570 hashes of the whole memory | 3.4 | 4.3 |
| 2 | 5,190 such hashes | 10.7 | 17.3 |
| 3 and 4 | 487 x 1.1 million compressions, and 5 x 10^8 interpreted steps | 6.3 | 12.0 |
| 5 to 7 | 500 hashes of the whole memory | 3.3 | 4.8 |
| Total | | 23.7 | 38.5 |

Round 2 hashes at 2.7 ms per state, from main memory on a shared host. Without AVX-512 its hashes alone exceed 30 s.

| Rejected | Why |
|---|---|
| Exact dirty leaves in round 2 | By calculation 61% of the leaves change between two hashes, so 67% of the compressions remain, before the cost of finding them |
| A rule that lets the defender choose the number of parts | 32 parts and then 8 took 32.8 and 36.4 s in the driver, against 38.5 and 41.6. That still misses the target, and doubles both players' hashes in the first round |
| One pass fewer, by precomputing round 3 | By calculation 2.7 x 10^9 more compressions, or at least 13 s |

## Replaying a flooded job

Version 4 set the targets at 10 s playing and 45 s stalling. The tables above put one core's games at 16 s on `stencil`, and its
roofline on `scatter` at 24 s, so no faster defender could meet the first. A stalled flood waited for G, and then for a committee with
censors to widen: 21 + 23 s before the replay that decides it.

But validators execute the job once, in 2 s, and the ledger already allowed that replay to about 19 silent sybils. Only the waiting
was left to remove.

| Option | Decision |
|---|---|
| Give the benchmark's defender eight cores | Rejected: it changes the scenario, and does nothing for stallers |
| Escalate every challenge of a job with many claims | Not built: on a long job, 64 playing sybils would cause 64 segment replays that their games make unnecessary |
| Replay the whole job once it has 64 rival traces, and one per stride | Kept. With fewer, segments or games are cheaper than that replay |
| Let idle backups always join at once | Not built: it would triple the cost of every ordinary replay. Only a flooded job's replay starts without a committee |

An attacker gains nothing: one silent bond on its own job already buys a whole replay, and this one costs 64.

`gerdt bench flood` with 10 validators, 3 of them censors, on one machine at load averages of 25 to 130. The runs alternated. The new
binary also has the [lower cost estimate](silent-storm.md#version-4) of a challenge, whose own gain is the last row.

| Seconds | Games and G | Replay at once |
|---|---|---|
| Playing | 33.0, 15.4, 12.5 | 4.4, 2.0, 2.0 |
| Silent | 23.8 | 3.5 |
| Of these, until the last challenge has landed | 0.9 to 1.6 | 0.5 to 0.8 |

On the wide-area network without censors, the playing flood took 3.9 s, against 25 s with release 0.3.0. The games themselves are no faster:
500 sybils on a job of more than 500 strides still cost what the first section shows.
