# Workers that share cores

## Problem

With 11 worker processes per core the calm night took 167 s against a floor of 110 s. With six per core it took 110 s against
57 s. Nobody had measured where the difference went. We suspected commitments, erasure coding and certificate checks.

## Where the time went

One 8-core machine ran 83 executors and 8 watchers on 1/24 of the tuning night, sampled by kernel and length. Validators ran on
another machine. The floor is twice the CPU time of `batch run-local` on the same cores. Figures are core-seconds from `perf`.

| | 0.2.0 | 14e238a |
|---|--:|--:|
| Floor | 880 | 453 |
| Guest code | 1,058 | 440 |
| Kernel, on compute threads | 55, of which zeroing 18 | 28, of which zeroing 6 |
| Merkle hashing, the final roots included | 16 | 13 |
| Erasure coding and shard hashes | 4 | 2 |
| Translator, its run loop and the interpreter | 3 | 8 |
| The rest of the compute threads | 10 | 6 |
| Certificate checks | 11 | 7 |
| The rest of the daemons: HTTP, uploads, proofs, signing | 21 | 13 |
| The machine's network tunnel and memory monitor | 22 | 13 |
| Idle, stolen by the host, or unattributed | 66 | 40 |
| **8 cores x the night** | **1,266** | **570** |
| Night over floor | 158 s, 1.44 | 71 s, 1.26 |
| Suspensions after an expired lease | 184 executors, 12 watchers | 0 |

The columns differ by more than this entry's changes. The translator's prefetching halved the floor in between, which doubles the
weight of every fixed cost. The first run had four validators and the second one, so neither encodes 100 shards. The second
run's leases and windows were 34 blocks longer, to stand in for the f+1 leaders that 100 validators wait for (T4).

Our suspects made up 31 of the 386 core-seconds over the floor. The largest part was guest code, which took a fifth longer than
under `run-local`, for two reasons:

- Time-slicing. `run-local` on 88 threads instead of 8 took 9 to 26% more CPU in four pairs of runs.
- Lost runs. On 1/11 of a core a long job outlasts its lease, and is cancelled and started again elsewhere. We counted the
  expiries, but not the steps lost.

With six processes per core fewer leases expired, but the longest jobs were claimed last, and their windows are the longest.

## Options

Three machines of different speeds, each with 42 executors, 8 watchers, 1/48 of the night and the longer leases and windows. The
options ran in rotated order, once per machine, from one binary without prefetching. Each cell is the night in seconds.

| Option | Slow | Medium | Fast |
|---|--:|--:|--:|
| Floor, range over the experiment | 71-73 | 56-58 | 33-37 |
| Time-slicing, as in 0.2.0 | 105 | 93 | 66 |
| A nice value of 0 to 12 by job length | 92 | 76 | 69 |
| A queue for the machine's cores | 89 | 71 | 46 |
| **The queue, and pool threads that run their next job (chosen)** | 86 | 65 | 43 |
| The same, admitting one job more than there are cores | | 68 | 45 |

- **Nice values** need no shared state, but save less CPU and did not shorten the night on the fast machine. A niced thread also
  starves beside other load and cannot raise its priority again.
- **`SCHED_BATCH` with 100 ms slices** took one night from 67 to 54 s. But `run-local` on 88 threads still took 6 to 17% more CPU
  than on 8, and long slices order nothing.
- **Starting a job only when the kernel reports an idle core** was not built. Any unrelated load would delay every job.
- **The queue** is a file of expiring records with no lock, so a stopped process cannot hold it. A job counts for only its first 5 s.
  That needs no heartbeat, and 20-minute jobs are time-sliced as before. Polling leaves the cores idle for 1 to 5% of the time
  while short jobs pass between processes. Admitting one more job lowered that, but gained nothing.
- **Thread reuse.** With one watcher per core and a new thread per job, the machine was 3 to 4% idle on short jobs. With reuse it is
  under 1%, and watchers have 12 to 15% fewer page faults.

## The slowest machine's backlog

Every watcher holds 2 x 10^10 steps when the queue runs empty, however slow it is.

| Option | Verdict |
|---|---|
| A smaller `prefetch_steps` | Not built. A fast core on a fast kernel would run dry between a claim and its next lease |
| Workers register again with slots that follow their speed | Not built. It costs transactions, and a slow start in every batch |
| The ledger measures each worker's speed | Not built. One more row written per claim |
| Move leases between a verifier's watchers once its queue is empty (S5) | Chosen. It needs no estimate and no new table |

Three machines together, one of them limited to six cores, with 126 executors, 24 watchers and a floor of 63 s. In order of running:

| Workers and rules | Night | 90% checked | All checked |
|---|--:|--:|--:|
| As in 0.2.0 | 100 s | 81 s | 88 s |
| Queue and thread reuse | 85 s | 79 s | 85 s |
| The same with S5 | 81 s | 79 s | 82 s |
| Queue and thread reuse | 79 s | 75 s | 80 s |
| The same with S5 | 75 s | 72 s | 75 s |

The machines became faster from run to run, so S5's own gain is in the last two columns: the last tenth takes 3 s instead of 5 to 6.

At 14e238a, three machines with 11 processes per core had a floor of 60 s. The calm night took 80 s against a target of 89 s. With
10% liars, 5% hoarders and 5% slow executors, but no censors, it took 105 s against 121 s plus one dispute.

## With 100 validators

One run at c11c2a2 on 24 machines: 94 s against a floor of 55 s and a target of 84 s. No lease expired.

| Seconds | What bounds it |
|---|---|
| 0 to 5 | The submission: serial reads, the programs, then `CreateBatch`. Workers are idle |
| 5 to about 77 | Workers, over 96% busy from 10 to 70 s. They use 1.3 times the floor, and 0.2 floors of that is kernel time |
| To 82 | Validators, which include the last 36,000 checks in 23 s |
| To 94 | Windows. The last claims came at about 59 s, and each needs at least 47 blocks (W and f+1 leaders). Under the checks and uploads a block took 0.6 to 0.8 s |

So the rest of the miss is the block rate under load, which stretches windows that the target counts at 250 ms per block.

We tried to open the windows earlier, by ranking watchers' leases half a `base_lease_blocks` later and without regard to length. On
one busy machine the last claim came at 66% and 68% of the night, against 71% and 66% without. We dropped it. The opposite, checking
earlier to spread the validators' load, was not tried, because it would delay the claims.

## The floor

`bench night` measured the floor on the client's machine. `--work-cpu` now takes the time of `batch run-local` on the workers'
machines. We rejected CPU times reported by the workers: they contain the overhead that the floor must exclude. One machine's
`run-local` time varied by 13% within six minutes, so measure it close to the night.

## Not solved

- A worker still offers the ledger a whole core per thread when it shares that core. On the slow machine above, with the queue,
  25 suspensions followed expired leases, as many as without it. An executor pays the lease penalty for each.
- Executors' leases never move, so a slow machine's executors still claim last.

## The queue was deleted

It was last present at e4763352. A machine with one worker was thought to be unaffected, and that was wrong. In the catastrophe with 100 validators, a restarted worker of eight
threads often stayed at a whole number of cores, as few as one or two, for up to 5 s. Of 123 restarts with over 16 leases, 59 used under 6.5 cores after 3 s. Over 98 kills that lasted 5 s, its machine was idle for 7.0 s on average. The night's first 40 s
had 10 to 13% of idle time with leases for all cores.

Programs finish loading in any order, so a lease of a lower rank often starts later, and the pool pauses another for it. The paused job kept its record, and its
successor waited for that to expire.

| Option | Verdict |
|---|---|
| A paused job deletes its record | Not built. The pool would have to know the queue, and a resumed job would have to queue again |
| Count at most `thread_count` records of one process | Not built. One more rule for a case that production does not have |
| **Delete the queue (chosen)** | 250 lines and a file in `/dev/shm` go. It only ordered the first 5 s of a job, on machines with more threads than cores |

On one busy machine, an executor of eight threads was killed and restarted beside leases of three programs. In its first 5 s it lacked 2.6, 3.3, 3.3, 3.7, 4.3 and 12 runnable thread-seconds
at cce9042f, and 1.3 to 1.8 in six restarts at 9fb8c767, which also prefetches more. A first attempt with another batch showed no loss, probably because its leases had one program.

Nights with several workers per core lose its gain. That was 4 to 11 s of about 75 when it was [last measured](worker-roofline.md#what-stays), with six per core.
