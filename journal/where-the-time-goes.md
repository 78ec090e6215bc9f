# Where the catastrophe's time goes

## Questions that one machine cannot answer

1. With 100 validators and 49 workers' machines, when does each machine finish, what does it do until then, and why are the last ones last?
2. Do the changes that follow from that shorten the night, with 33 censors and with a lost region?
3. Is the silent storm slower than 8dea540's on the same machines?
4. How does the ledger's throughput fall with the number of validators?

The smallest cluster that answers them is that of [the first runs](catastrophe-at-scale.md).

## Method

The job is the whole [catastrophe](../docs/reference/benchmarks.md#the-catastrophe): 400,000 jobs, 20 owners, 100 validators of which 33 censor, and 49 workers' machines.
22 executors and 22 watchers are honest. Jobs are short, there is no history and no dataset, and the goal's 1,000 machines would exceed our budget.

- **The limit** is the time that the slower pool needs to execute every job once. Each machine ran a 49th of the jobs with `batch run-local` on all its cores.
  The pool's speed is the sum of its machines' rates, which differ by 2.4x. The benchmark subtracts the scheduled outages. No other resource comes near:
  a validator receives 33 Mbit/s of 1,000 and writes 10 MB/s, and the ledger settles 400,000 jobs without compute in 104 s.
- **Shares of time** come from every machine's `/proc`, once a second: `stat` for the cores, each thread's CPU time by name, `net/dev` and `diskstats`.
  Replays are the niced time. *Sending* is the network tunnel, the interrupts, the rest of the kernel and the sampler.
- A worker's idle time is attributed by its `/metrics`, which lag by up to 5 s. So do the workers' finishing times.

## Before the changes, at cce9042f

**656 s against a limit of 454 s, or 1.44.** The benchmark found no wrong, stuck or unstored job and no lost honest bond. One run, with seed 10101.

| Phase | Machines | Half, s | 90%, s | Last, s | Until the 90% | Why the last were last |
|---|---|--:|--:|--:|---|---|
| Start | 44 workers | 8 | 8 | 12 | Waiting for the first owner's four transactions in series | Not found |
| Execution | 22 executors | 500 | 502 | 503 | Computing 88%, the daemon 1%, sending 3%, disk 0%, taken by the host 2%. Waiting: killed 2%, with leases 3%, without 2% | No tail |
| Check | 22 watchers | 600 | 603 | 604 | Computing 87%, the daemon 1%, sending 2%, disk 0%, the host 2%. Waiting: killed 2%, with leases 4%, without 3% | No tail. **The whole pool has more work**: 523 s a core instead of 440 |
| Storing results | 22 executors | 561 | 599 | 612 | After 503 s they execute again what their kills had lost | More kills or later ones, we assume. No payment waits for it |
| Games | 22 watchers | 640 | 641 | 642 | After 604 s: idle 86%, and sending start states | **Waiting for two liars**, which each had 780 games open on eight cores |
| Replays | 67 validators | 643 | 643 | 646 | Consensus and blocks 19%, replays 10%, the API and shards 5%, sending 25%, disk 1%, the host 6%. Waiting for the next block 34% | No tail. All were full from 600 s on |
| Export | The largest owner | | | 656 | 12 s. Its machine was over 85% idle, waiting for the ledger | It is last by its size |

| Single requests | Typical, s | Slowest 1%, s | Slowest, s |
|---|--:|--:|--:|
| A job, from its owner's arrival until it is final | 468 | 593 | 644 |
| From its lease to its claim | 4.9 | 12.6 | 27 |
| From its claim to its check | 77 | 98 | 339 |
| A dispute, of 11,928 | 8.6 | 46 | 82 |
| A result, from its claim until it is stored | 78 | 260 | 587 |
| A result's download | 0.5 | 0.7 | 0.7 |
| An owner's export, of 20 | 6.7 | | 12 |

The machines were busy, so each must get less to do. Of the 202 s over the limit:

| Seconds | Cause |
|--:|---|
| 83 | The watchers' further executions. `perf` shows 75 to 89% of a running watcher's time in translated code, so it is no overhead of the worker: a dispute executes its job again, and a kill loses the running jobs |
| 37 | Watchers that were idle although they were not killed. A third of that is the first 40 s. After a restart, a worker used exactly two cores for up to 5 s |
| 29 | The daemon, the tunnel, the kernel and the host |
| 41 | The last games and their replays |
| 12 | The export |

**Wrong guess: uploads and erasure coding.** We had suspected them of the executors' delay. They take about 3%.

## The changes

| Finding | Change | Its own gain |
|---|---|---|
| Liars keep their leases | [A convicted key is excluded](convicted-executors.md) | Virtual time: 1.16 to 1.02, but none against a liar that changes keys |
| Lies are found last | [Untrusted claims are checked first](checking-order.md) | Virtual time, changing accounts: 1.18 to 1.13 |
| Idle cores behind long jobs | [Prefetching on wide workers](wide-prefetch.md) | Virtual time: 1.18 to 1.03 |
| Two cores after a restart | [The core queue is deleted](shared-cores.md) | A restart loses 1.3 to 1.8 thread-seconds instead of 2.6 to 12 |
| Kills lose the longest results | [An overflow releases the held results](result-transfer.md) | Not timed alone |

## After them, at 458ac0ea

This is another cluster, whose workers are 1.6 times as fast. The liars change their key after each conviction, so they lie throughout.
They make no move in a game that starts after they have left its key. So their attack differs from that on cce9042f, and they caused fewer disputes.
A first sample of a tenth of the jobs gave a limit of 282 s, and one of a third 277 s. We use the lower. The executors' own 260 s of computing suggest that it is still a few percent high.

| In the order of the runs | Seconds | Limit | Ratio | Disputes | Last check, game; last stored result |
|---|--:|--:|--:|--:|---|
| 458ac0ea, 33 censors | 328 | 277 | **1.18** | 5,640 | 314, 307; 320 |
| cce9042f, whose liars keep their keys. Stopped before its verdict | 392 | 277 | 1.41 | 9,439 | 342, 375; after 419 |
| 458ac0ea, 8 censors and a region lost at 140 s | 398 | 318 | 1.25 | 7,822 | 380, 383; 428 |
| 458ac0ea, 33 censors, a partition and a power loss | 369 | 277 | 1.33 | 5,961 | 338, 348; 382 |
| 458ac0ea, 33 censors, again | 340 | 277 | **1.22** | 6,448 | 319, 324; 337 |

Every run of 458ac0ea passed the benchmark's whole check. The first in detail:

| Phase | Machines | Half, s | 90%, s | Last, s | Until the 90% | Why the last were last |
|---|---|--:|--:|--:|---|---|
| Start | 44 workers | 11 | 11 | 13 | Waiting for the first owner's four transactions in series | Not found |
| Execution | 22 executors | 297 | 299 | 300 | Computing 86%, the daemon 2%, sending 2%, disk 0%, the host 3%. Waiting: killed 2%, with leases 1%, without 4% | No tail |
| Storing results | 22 executors | 304 | 311 | 316 | | They execute again what a kill has lost |
| Games | 22 watchers | 301 | 306 | 307 | | No tail: a watcher has at most nine open on average, instead of 68 |
| Check | 22 watchers | 311 | 312 | 316 | Computing 88%, the daemon 1%, sending 2%, disk 0%, the host 1%. Waiting: killed 2%, with leases 3%, without 4% | A fault: the last wave of kills came at about 305 s |
| Replays | 67 validators | 299 | 302 | 317 | Consensus and blocks 19%, replays 3%, the API and shards 5%, sending 21%, disk 1%, the host 7%. Waiting for the next block 43% | No payment waited for them |
| Export | The largest owner | | | 328 | 14 s. Its machine was over 85% idle, waiting for the ledger | It is last by its size |

| Single requests | Typical, s | Slowest 1%, s | Slowest, s |
|---|--:|--:|--:|
| A job, from its owner's arrival until it is final | 215 | 306 | 314 |
| From its lease to its claim | 4.8 | 11.3 | 24 |
| From its claim to its check | 9.8 | 19 | 33 |
| A dispute, of 5,640 | 3.4 | 15 | 28 |
| A result, from its claim until it is stored | 11 | 84 | 278 |
| A result's download | 0.5 | 0.7 | 1.0 |
| An owner's export, of 20 | 6.8 | | 14 |

## What stands in the way

The night is within twice its limit, and we stopped here. Of the first run's 51 s over it:

| Seconds | Obstacle | Measurement |
|--:|---|---|
| 25 | **Round trips at both ends.** A transaction takes 1 to 2.5 s beside 33 censors, and the submission and the export each need several in series | Workers start after 11 s, and the export takes 14. Even 895 jobs take 6 s to submit and 7 to export. Neither grows with the jobs' length |
| 12 | The daemon, the tunnel, the kernel and the host | 3.7% of the watchers' cores |
| 8 | Probably a killed worker's restart | The watchers' idle time with leases |
| 6 | Disputes, runs that kills lose, and the last window | Watchers compute for 273 s a core, against 266 to 270 |

Two further limits are close:

- **The ledger.** The last half of the jobs are the shortest, and settle at 2,700 a second. Without compute the same validators reach 4,800, and 4, 16 or 49 of them 4,500 to 5,900. So the limit is each
  validator's [execution of blocks](catastrophe-at-scale.md#400000-jobs-without-compute), not their number. Workers twice as fast would wait for it. [Rows shared by 16 jobs](tiny-job-cost.md) are the way out, and were not built.
- **Replays after a lost region.** The typical dispute then took 19.5 s, which is G, instead of 3.4. So most games expired, and the 67 remaining validators were 88 to 97% busy from 240 to 360 s.
  In a small run those were [the games of keys that the liars had left](night-tail.md#games-that-expired-after-a-lost-region). The smallest owner arrived just before the loss, and waited 86 s.

The partition of 10 s stopped settlement for 18 s, in two gaps of 9 and 8 s. The power loss, at the night's peak, stopped it for 6 s.
