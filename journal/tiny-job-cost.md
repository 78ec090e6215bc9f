# The cost of a tiny job

## Problem

A validator spent 210 to 310 µs on a job without compute. The targets are 25 µs, and 400,000 such jobs in 35 s with 100 validators.
**Both are missed.** Groups of claims left 113 to 152 µs, and [a second pass](#second-pass-the-same-rows-for-less) took a batch of 200,000 from
170-207 µs to 101-128.

## Roofline

| Limit | Per job | Jobs a second |
|---|--:|--:|
| A model of the store and signatures, with 16 jobs per row | 6.5 µs | 150,000 |
| The serial path today: rules, tree and log, in the quietest run | 70 µs | 14,000 |
| A block of 1 MiB: about 135 bytes of specification, 103 of claim and 42 of confirmation | 280 bytes | 7,600 |
| A leader's estimate, for 400 ms per block | 152 µs before, 86 now | 5,400 before, 9,500 now |
| 4,096 timers and 8,192 leases per block | | 8,400 |

The last three are by calculation, at the 0.49 s that a block took with 100 validators. So 400,000 jobs need at least 53 s, and 35 s needs
blocks of 1.5 MiB and budgets of 6,000. Blocks stay at 1 MiB until a larger one has been relayed among 100 validators.

## Method

Four validators, four executors and four watchers with 2 threads and 1,024 slots each, on 32 shared cores at a load average of 49 to 94. The jobs
are those of `bench jobs --min-steps 10000 --max-steps 100000 --result-bytes 0 --seed 7102`, all with the `montecarlo` kernel. The figures are
process CPU times from the submission until `batch wait` returns. The machine has no instruction counters, and wall times varied twofold.

## Each change alone

50,000 jobs, alternately, with one binary whose workers can send single claims. Each cell is the range over the four validators.

| Claims | µs per job and validator | Changed rows per job |
|---|---|---|
| Single | 201-230, 190-218, 211-220 | 21.1, 22.9, 21.1 |
| [In groups](claim-groups.md) | 113-136, 127-142, 136-152 | 21.1, 22.2, 22.8 |

Groups save 36%: signatures, mempool entries and requests. They save no row.

| Change | Before | After | Runs |
|---|--:|--:|---|
| 64 slots per thread instead of 16: 1,500 jobs on one executor and one watcher with 4 threads | 17.1, 17.0, 17.0 s | 9.2, 8.4, 8.7 s | Alternately |
| A pending group is checked after 8 blocks, not after each: share of a validator's samples | 5.0% | 2.5% | One profile each |
| A worker plans once per 256 tasks and millisecond: share of an executor's samples | 6.5% | 3.1% | One profile each |
| A member's estimate of 36 µs instead of 70 | 2,600 jobs per block | 4,600 | By calculation; a member is metered at 23 µs |
| An unchallenged trace is deleted at its settlement: live state of 400,000 settled jobs with 1,024 segments | 13 GB | None | By calculation; it adds one changed row |

A watcher that runs far ahead of the executors releases its slots, which adds up to two rows per job.

## What groups left

| Part | Share of a validator's samples |
|---|--:|
| Applying blocks, of which a third is leasing and a sixth is timers | 32% |
| Checks in the mempool, which with 100 validators only a few make for each transaction | 14% |
| Updating the tree | 10% |
| Checkpoints and the log | 8% |
| Proofs for workers | 5% |
| Threads' wake-ups, HTTP, consensus and the rest | 31% |

The profile is flat. The largest function is the descent of the tree, with 12%, and the next is copying, with 8%. Three local changes were
not built, because together they could save at most 4%: leasing several jobs per visit of a worker, reading a settling job's claims once, and not
reading the trace for a confirmation without shards.

**Wrong guess: groups would also merge rows.** Timers, queues, accounts and workers were already shared within a block. The other rows are per job:

| Table | Writes | Why it stays |
|---|--:|---|
| `Jobs` | 5 | Clients, watchers, payments, evidence and the archive read it |
| `JobStates` | 5 | Private, but a predictor of it saved only 9% ([job-cost.md](job-cost.md)) |
| `Tasks` | 5 | A worker resumes from these rows alone |
| `Claims`, `Traces` | 4 | Watchers and receipts read them |
| `JobSpecs`, `JobNames` | 2 | They prove a job, and that its id is unique |

A written row costs about 1.7 µs, and reads cost as much again. So 25 µs allows about five rows. That needs the *runs* of [job-cost.md](job-cost.md):
one row for 16 adjacent jobs, which a challenge or a failed lease expands. It changes every reader of those tables, and was not built.

## Second pass: the same rows for less

With 100 validators on two cores each, 400,000 jobs took 121 s. A block had 1,650 jobs in 600 KB, and took 160 to 300 ms to execute, so
execution was the limit and bytes were not. One validator also wrote 37 checkpoints, of 0.5 s on average.

| Option | Verdict |
|---|---|
| Rows for 16 adjacent jobs | The only one that can reach 25 µs. Not built: a receipt proves one job's rows without its neighbors', and workers, watchers, payments, evidence and the migration read them |
| Fewer rows per job | Workers and clients read all per-job rows but `JobStates` and `Traces`, which a challenge needs. The first was made smaller instead |
| Cheaper reads, writes and checkpoints | Built |

```sh
GERDT_SCALE=30 GERDT_EXECUTOR_COUNT=64 cargo test --release -p gerdt-ledger --lib tiny_jobs -- --nocapture
```

### Each change alone

Thread CPU time in µs per job, with the versions of a table side by side, three times. The load average was 68 to 90 on 32 cores, and
the allocator kept its free memory. Each row includes the earlier ones.

| 60,000 jobs, 64 executors | Execution | Commit | Written bytes |
|---|---|---|--:|
| Before | 48, 49, 50 | 20, 20, 20 | 3,900 |
| A read starts at the previous path of its table | 42, 44, 46 | 19, 20, 20 | 3,900 |
| `JobStates` packed: integers of variable length, and each key once | 42, 45, 47 | 15, 15, 15 | 2,810 |
| The same, in the next series | 45, 46, 47 | 15, 15, 16 | 2,810 |
| Up to 32 adjacent leases per visit, twice the budgets, and a sort that merges runs | 36, 36, 37 | 13, 14, 15 | 2,620 |

| 120,000 jobs, 2,000 executors, with checkpoints | Execution | Commit |
|---|---|---|
| As above | 41, 42, 43 | 25, 25, 26 |
| Boxed jobs, bitmaps changed in place, one answer per group, and names indexed by group | 36, 36, 37 | 23, 24, 24 |

The changes within one row were not timed apart. Real nights gain less, because their jobs are long and their rows scattered:

| `after_a_night`: 40,000 jobs with results, single claims | Execution | Commit |
|---|---|---|
| Before | 95, 107, 111 | 56, 66, 71 |
| Reads from the previous path | 88, 97, 101 | 57, 68, 71 |
| `JobStates` packed | 86, 97, 98 | 51, 59, 60 |
| All changes | 85, 92, 93 | 49, 55, 55 |

| Other change | Gain | Basis |
|---|---|---|
| The allocator reuses buffers above 8 MiB | Execution 63 to 57 µs, commit 29 to 25 | One run each |
| A log of 128 MiB instead of 64 | Up to half of the checkpoints. A restart replays up to twice as much | By calculation |
| A job in a block omits the previous one's program, memory size and data | 41 of 280 bytes, and 73 with a dataset | Exact |
| 8,192 windows close per block, and an adjacent lease counts as half | Twice the jobs per block | Exact |
| Estimates of 9 µs per admitted job and 18 per adjacent member, instead of 14 and 36 | 7,700 jobs per block instead of 4,600, if claims come in runs | By calculation |

Scattered claims keep their estimates, and the other timers their budgets.

### Whole validators

The network of the first pass with 2,048 slots per worker, on an idle machine: 200,000 jobs with the seed 9411, alternately. Other changes lie between the
two commits too. The phases are one validator's wall times.

| | db232e78 | ae15af7a |
|---|---|---|
| CPU time per job in µs, over the four validators | 170-195, 178-207, 172-186 | 105-121, 107-128, 101-127 |
| Until all are final, s | 41, 40, 41 | 27, 27, 28 |
| Execution, µs per job | 68, 73, 68 | 41, 42, 42 |
| Tree | 20, 21, 20 | 10, 10, 11 |
| Log | 12, 11, 11 | 6, 6, 6 |
| Checkpoints | 16, 13, 11 | 5, 6, 6 |
| Changed rows per job | 22, 23, 22 | 25, 24, 23 |
| Highest peak of memory, MiB | 533, 560, 534 | 537, 505, 500 |

The older commit costs more here than in the first pass, whose batch had a quarter of the jobs. Neither that nor the added rows were profiled.

### What failed

| Attempt | Result |
|---|---|
| One code generation unit for the ledger | Its tests took three times as long to build. With the last row's changes it ran 152,000 instructions per job instead of 175,000, and was not measured alone |
| Saving a visit's jobs after its worker | The two searches of a queue could both have read a job that was leased but not yet saved. Each job is saved at once |
| Packing whole transactions like `JobStates`, for about 160 bytes per job | Not built. One byte would decode to 32, so an anonymous request could take that multiple of its size in memory |

**Wrong guess: leasing several jobs per visit could save at most 4%.** That counted the scheduler's instructions. But a worker that gets
every 64th job also claims them so, and each of its rows is then on another page. Runs made every later stage sequential.

**Wrong guess: execution only waits for memory.** It ran 175,000 instructions per job, in 64 reads, 53 writes and 59 decodings.

### What is left

No function has more than 15% of the profile. Most reads and writes repeat those of a few shared rows, such as the worker's, the account's and the
batch's, so a cache of decoded rows would be next. It cannot reach the target: the commit alone takes 14 to 24 µs, and only fewer rows lower that.

## Third pass

The profile is still flat: reads of the tree take 14% of apply, the overlay's hash tables 22%, and copies 11%. Replaying the blocks of a real night of 100,000 jobs
costs 25 to 30 µs per job to apply, 9 to 12 to hash, 3.5 to log, 2.5 for checkpoints, and 8 for each mempool that checks it. A cluster's validators take about twice as long.

Thread CPU time, with the versions side by side, at load averages of 60 to 210. All state roots are equal.

| Change | Measure | Before | After |
|---|---|---|---|
| The overlay remembers each table's last key, orders no reverted rank, and lists its changes once | Apply in `tiny_jobs`, µs per job, six runs | 27 to 31; median 29.4 | 24 to 32; median 28.0 |
| | The same in `after_a_night` | 61 to 68; median 65 | 59 to 69; median 61 |
| One code generation unit for the ledger, the store and the types | Apply in the replay, six runs | 27 to 32; median 30.3 | 25 to 30; median 27.2 |
| | Hashing there | 10 to 12 | 10 to 12, so only the ledger keeps one unit |
| The log's page cache is dropped after a large record | CPU ms to append and sync 6 MB, in a script | 12.2, 11.7 | 4.4, 3.9 |
| | Commits in `tiny_jobs` | 13 to 15 µs | 14 to 18: no gain |

The first gain is within the noise of single runs. The eviction helps only where the kernel's free pages are slow to touch. That was a quarter of the commit in one profile here,
and 1.4% of a cluster validator's two cores. A cheaper hash of the mempool's read sets was not timed.

| Not built | Estimated gain |
|---|---|
| A write-back cache of decoded workers, accounts and batches | 18% of apply. Scans and the rules for a deleted or suspended worker read those rows between two writes |
| The estimate of a group from the jobs that its check has loaded | A quarter of a check, on the leaders only |
| Holding forwarded transactions unchecked until the validator leads next | A third of a leader's checks, but a censor before it would leave it too little time |

**Leases in runs.** A block's last 255 jobs were leased singly, so that the end of a batch spreads over all workers. But while a batch streams in, every block empties the queue. The
cluster's 800,000 claims and their releases came in about 116,000 transactions, each with a signature for every validator to check. Under protocol 7 the jobs that are not yet added count too, so only
the batch's real end is spread.
