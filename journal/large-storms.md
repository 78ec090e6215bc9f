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
of them, after the committee has widened. Not tried: delaying backups again after a deferral, extending the deferral while the
`dispute` lane is not drained, and a larger lane.
