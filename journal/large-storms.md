# Large storms

## Problem

Ten times the disputes cost validators [20 times the CPU](silent-storm.md#50000-disputes), although the ledger alone is linear.

```sh
gerdt bench jobs --job-count 160000 --min-steps 100000 --max-steps 1000000 --result-bytes 1024 |
  grep -E 'job_id|montecarlo' | head -50001 > jobs.csv
gerdt bench storm --jobs jobs.csv --sybils 50000
```

## Profile

We suspected long polls, which prove every task of a worker again, and the replays of games that outlast G. Neither is the
whole cause. With `--game-blocks 2000` nothing is replayed, and the storm still cost 933 s. These are 3,190 samples of all four
validators in that run, taken while the `dispute` lane was full, at a load average above 400:

| Work | Share |
|---|--:|
| Applying blocks | 30% |
| Mempool checks against the state | 23% |
| Checkpoints | 12% |
| Ordering the whole mempool, per proposal and per tick | 3% |
| Proofs | 2% |

The lane holds about 29,000 transactions. Peers offered the excess in every tick, and each copy was fetched, checked and refused.
In a run with the default G, a quarter of the samples were point reads, which go through the page cache once the state outgrows
one checkpoint.

## Options

Concurrent single runs with `--game-blocks 2000`, at load averages of 50 to 520:

| Option | Validators' CPU | Decision |
|---|--:|---|
| Unchanged | 933 s | |
| A block's moves sorted by job, for locality | 909 s | Rejected: within the noise |
| A page cache of 512 MiB instead of 96 | 592 s against 575 s when stopped, set-up included | Rejected |

We kept two changes. A move that would overfill the lane is refused before any state is read. And a client leaves at most 32
unanswered deliveries of moves at one validator. A send returns with the fastest reply, so requests accumulated at the slower
validators, and one run failed when all four had reached their limit of 4,096 requests per address.

## Result

Single runs at 9495f53 with `--executors 48`, on a 32-core machine that ran nothing else. The small storm overlapped the large
one's set-up.

| Disputes | Resolution | Validators' CPU | Ended by replay | Ordinary inclusion, p99 | Largest validator |
|--:|--:|--:|--:|--:|--:|
| 5,000 | 10.0 s | 42 s | 0 | 0.54 s | 336 MiB |
| 50,000 | 107 s | 1,145 s | 30,476 | 1.55 s | 957 MiB |

The time is nearly linear, but the CPU is not, and it exceeds the 846 s that we measured earlier with 16 executors on another
machine. The paired runs before and after the two changes hit their timeouts, so no gain of either is shown.

Validators replayed 116,739 jobs, 3.8 for each certificate where 2 suffice. We infer that the deferral ends at one height for all
of them, after the committee has widened.

## Linear cost

| After 0.2.0 | Reason |
|---|---|
| New replays wait while blocks assign many turns, and backups wait again after a deferral | A game that waits for block space looked stalled |
| The lane holds 96 MiB, and is read lazily | No excess is offered again, and no tick sorts 50,000 moves |
| A full lane serves the oldest jobs first | In arrival order all games advanced in step, so each move's rows had left memory |

We rejected two signals for the deferral. The `dispute` bit needs only one honest leader with an empty mempool beside f censors, and
Byzantine leaders can fill blocks with invalid moves. Only valid moves assign turns.

Single runs on a machine at load averages of 45 to 174, where the CPU time of the small storm alone varied by a third. Each binary also
has the store of its day, and the [throttle](storm-throttle.md), which lengthens a storm on a busy machine.

| Binary | Validators' CPU: 5,000, 50,000 | Ended by replay | Decision |
|---|--:|--:|---|
| The three changes, not timed apart | 41 s, 588 s | 0 | Kept |
| The sweep checks 16 moves per block, and a worker with many waiting turns polls less often | 48 s, 640 s | 0 | Kept: the prover's own samples fell from 1.8% to 0.9%. The total is within the noise |
| A cheaper store | 43 s, 554 s | 0 | |
| Claims before moves, so that 10,000 waiting claims are not proven absent at every block | 55 s, 673 s | 36,471 | Rejected: claims took the lane, the turns stopped and the deferral ended |
| Instead, the client paces those proofs | 46 s, 641 s | 0 | Kept: one validator's proofs fell from 14.4 to 6.1 s. The total rose in a run that took 217 s instead of 145 |

Three alternating runs each at 6b07a1e, on a 32-core machine that ran nothing else:

| Disputes | Resolution | Validators' CPU | Ended by replay | Largest validator |
|--:|--:|--:|--:|--:|
| 5,000 | 10.8, 10.8, 10.6 s | 36, 35, 39 s | 0 | 224 MiB |
| 50,000 | 90, 90, 89 s | 529, 496, 510 s | 1, 0, 1 | 463 MiB |

Ten times the disputes take 8.3 times as long, but still 14 times the CPU. The host was short of cores during the large runs: their
virtual CPUs waited 87 to 188 s for it, against at most 5 s in the small ones. Executors' CPU grew 13 times too.

One validator's CPU seconds by call stack, from single runs on the busy machine. The large one is the last row above, the small one the third:

| Work | 10 x the small storm | The large storm |
|---|--:|--:|
| HTTP and its threads | 17.6 | 28.9 |
| Timers and reviews. Only the large storm outlasts G, so only its challenges escalate (D4) | 5.5 | 11.8 |
| Proofs. Each poll proves all of a worker's waiting turns | 1.1 | 6.1 |
| Tree updates and checkpoints | 7.6 | 12.3 |
| Admission | 22.8 | 27.2 |
| The rest | 43.5 | 56.5 |
| Total | 98.1 | 142.8 |

Not tried: proving only the rows that changed since a poll, and a G that grows with the backlog.
