# Which load controls are needed

## Problem

Each missed benchmark of the first three releases had added a limit, delay or priority. Most were measured only together with
other changes, and before [games left the blocks](games-outside-blocks.md). We switched each off alone, under the load for which it
was built. The commit "Add a switch for each load control" has the switches.

## Method

One development build, with `GERDT_OFF=NAME`. Each variant ran at the same time as its baseline, with seeds 1 to 3, on a
32-core machine with a load average of 70 to 390 from other work. So only the figures of one seed compare. Cells list the three seeds.
No run had a wrong payout, a stuck job or a slashed honest bond. Nothing here was measured with 100 validators.

## Deferring the replay of a slow game: removed

A validator with over 16 pending replays waited while a player sent it *notices* that it was still computing. We expected the largest
gain of all here, because every avoided replay saves f+1 executions.

| `bench storm` | Deferral | Resolution, s | Replays executed | Validators' CPU, s | Executors' CPU, s |
|---|---|---|---|---|---|
| 300 jobs of 3 x 10^7 to 3 x 10^8 steps, G = 24 | On | 24, 20, 20 | 375, 5, 0 | 22, 20, 19 | 51, 49, 42 |
| | Off | 20, 11, 11 | 547, 598, 600 | 18, 11, 10 | 39, 33, 30 |
| The same, G = 8 | On | 36, 55, 43 | 504, 427, 412 | 34, 47, 36 | 47, 52, 44 |
| | Off | 32, 54, 40 | 504, 490, 431 | 29, 42, 35 | 41, 43, 43 |
| The same, G = 80 | On | 22, 17, 10 | 9, 0, 0 | 16, 11, 9 | 38, 33, 31 |
| | Off | 23, 17, 10 | 116, 0, 0 | 16, 11, 10 | 41, 34, 31 |
| 40 jobs of 3 x 10^9 to 10^10 steps, G = 24, two executors with 16 MiB of snapshots, 7 validators | On | 60, 57, 76 | 95, 100, 114 | 50, 49, 74 | 61, 71, 51 |
| | Off | 38, 32, 51 | 126, 126, 144 | 33, 28, 49 | 42, 33, 36 |

It does avoid replays, and that is the wrong goal. A game outlasts G when its defender is overloaded, and a replay moves that work to
validators' idle cores. A segment's replay is also cheaper than a defender's dissections. Validators' CPU time includes consensus, so
it mostly follows the duration.

With 100 validators each executes a third of the replays, against a half or three sevenths here, but a replay then needs 34
attestations. That cost is unmeasured. It is no new attack, because a silent challenger forces the same replay at the same price.
The commit "Stop deferring the replays of slow games" also removes the notices.

## Limits on the traffic of disputes: three removed

`bench storm --sybils 5000 --executors 4 --censors 1`, on Monte Carlo jobs of 10^5 to 10^6 steps:

| Switched off | Resolution, s | Validators' CPU, s | Ordinary inclusion p99, s | Decision |
|---|---|---|---|---|
| Nothing | 163, 66, 76 | 103, 77, 70 | 9.2, 5.8, 4.1 | |
| A client's 32 unanswered deliveries of moves per validator | 161, 67, 82 | 106, 77, 72 | 22.1, 4.3, 5.0 | Removed |
| A worker's 48 blocks between resends of a move | 168, 63, 82 | 104, 76, 73 | 28.9, 2.1, 3.1 | Removed |
| A client's pause between reads of many pending receipts | 179, 65, 75 | 109, 76, 65 | 25.7, 4.9, 3.9 | Removed |
| A worker's four concurrent sends | 158, 64, 79 | 102, 76, 71 | 34.0, 8.2, 4.5 | Kept |

The first seed ran at a load average of 390, and the other two do not repeat its inclusion times. No validator reached its limit on
requests. The three were built for 50,000 games of 15 transactions; that storm now has a fifteenth of them, fewer than the old storm
of 5,000 that needed none. The limit on sends showed no gain either, but it is the only bound on a worker's open requests, and
[a larger storm](silent-storm.md#50000-disputes) once failed without it.

## Holding back a state root: removed

A leader did not commit to a root for as long as its block had taken beyond 500 ms, so that slower voters could compute it.
`bench ledger --rate 10000 --duration 15`, far above what the busy machine sustained:

| Switched off | Transfers/s | Block interval, s | Longest gap, s | Decision |
|---|---|---|---|---|
| Nothing | 3,285, 4,866, 2,956 | 0.56, 0.49, 0.57 | 3.6, 1.8, 4.3 | |
| The hold, which applied 17 to 60 times a run | 3,340, 4,631, 2,931 | 0.58, 0.53, 0.56 | 2.7, 1.9, 5.5 | Removed |
| The API threads' niceness | 3,530, 6,949, 3,252 | 0.73, 0.60, 0.82 | 5.8, 1.9, 5.4 | Kept |

Since validators [apply proposals during the vote](latency.md), the timed part is mostly the commit. The hold therefore reacted to the
leader's own disk, which says nothing about the voters. These validators were equally fast, so the case for which it was built did not
occur; a block's estimated cost now bounds that one.

Without the niceness, blocks are 23 to 44% slower, and every window counts blocks. The higher throughput is probably an artefact: the API
threads then also win against the machine's other work.

## The order of replays: kept

`bench storm --validators 7 --censors 2 --sybils 60 --strategy silent --game-blocks 8`, on jobs of 6 x 10^8 to 3 x 10^9 steps:

| Switched off | Resolution, s | Segments recomputed | Whole jobs replayed | Validators' CPU, s |
|---|---|---|---|---|
| Nothing | 37, 19, 12 | 83, 75, 96 | 14, 0, 0 | 43, 18, 14 |
| The wait for a spare core | 38, 19, 12 | 141, 125, 97 | 53, 10, 0 | 47, 18, 14 |
| Backups' own order | 34, 17, 13 | 161, 83, 96 | 62, 4, 0 | 41, 17, 14 |

Neither shortens so small a storm. Both avoid redundant executions once a backlog forms, which for 20-minute jobs are core-hours.
A [model of 100 validators](silent-storm.md#sharing-the-backlog) gives the backups' order 26%.

## The rate of state sync: kept

With `bench rejoin --history-mb 200 --jobs-per-second 50`, a rejoin took 17, 11 and 14 s with the servers' limit of 40 MiB/s, and 16, 13 and
15 s without. An honest rejoin does not need it, and it costs nothing. It is the only bound on what a Byzantine validator can make
a peer read and send.

## Not switched off

| Control | Why it stays |
|---|---|
| The API's turns per address, memory budgets, threads for large proofs, and limit on waiting ranges | Bounds against hostile clients; see [serving readers](serving-readers.md) |
| Separate admission threads for claims | Without them a challenge waited 20 s behind transfers, and lies became final |
| Growing view timeouts, and the leader monitor | Measured alone: [slow start](slow-start.md), [failover](failover.md) |
| A validator that lags by 16 blocks stops voting | It bounds the blocks that wait for execution |
| The `dispute` lane's order by job | Its reason, games of many transactions, is gone. One pair of storms of 5,000 took 23.1 s with it and 23.8 s without; our time limits ended five more pairs. It is the next candidate, and needs a storm that fills the lane |

Other entries cover [the upload controls](result-transfer.md), [the core queue and the prefetcher](worker-roofline.md), and [block budgets](block-pipeline.md).
