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
