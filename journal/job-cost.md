# The cost of a job under protocol version 4

## Problem

Executing and committing a job took 270 µs in 0.3.0. The target is 50 µs, and the same within 20% at 400,000 jobs.
**Both are missed: a job takes 290 µs, and 29% more at 400,000.** Version 4 started at 350 µs, where version 3 took 320 on
the same busy machine.

```sh
GERDT_SCALE=20 cargo test --release -p gerdt-ledger --lib after_a_night -- --nocapture
```

The benchmark is that of [block-execution.md](block-execution.md), and now counts operations by table. Under version 4 it
first took 3,794 blocks and 580 µs per job, because `watch_cores` was 64 for 6,400 watcher cores and the windows followed
that number. With the right number it takes 127 blocks.

## Where the time goes

The guess was repeated decoding and encoding of hot rows. Decoding is 4% of execution, so no cache of decoded rows was
built. The profile, taken with the first version of the overlay below, shows cache misses instead:

| Part | Share | Observation |
|---|--:|---|
| Reads of the tree | 45% of execution | 63% of a descent's own time waits for the next branch node |
| Writing to the overlay, and sorting it | 19% of execution | |
| Matching, with its reads and writes | 19% of execution | Its scans are 6% |
| Merging changes into the tree | 22% of a commit | Two thirds of it waits for a node |
| Allocating and freeing nodes | 27% of a commit | |
| Hashing | 13% of a commit | |
| Checkpoints, and the log | 11% and 5% of a commit | |

## Each change alone

Thread CPU seconds for 40,000 jobs with jemalloc, in three rounds with all versions side by side. The load average was 40
to 55 on 32 cores, and one version varies by up to 9%. Each row includes the earlier ones.

| Change | Execution | Commit | Reads and scans per job | Writes |
|---|---|---|--:|--:|
| Before | 7.63, 7.78, 7.35 | 6.43, 6.44, 6.07 | 45.1 | 52.2 |
| The overlay in one buffer, with a hash index | 7.26, 7.38, 7.37 | 6.52, 6.62, 6.63 | 45.1 | 52.2 |
| A commit prefetches 128 paths at a time, level by level | 7.15, 6.89, 7.53 | 5.83, 5.69, 6.15 | 45.1 | 52.2 |
| No deletion for a derived row that the same block inserted | 7.49, 7.35, 7.27 | 6.09, 5.92, 5.97 | 45.1 | 48.7 |
| No `TraceClaims` rows for a job's first four claims | 6.96, 7.22, 6.93 | 5.60, 5.70, 5.41 | 45.1 | 46.7 |
| No reads whose answer the job's record gives | 6.01, 6.23, 6.47 | 5.16, 5.47, 5.59 | 40.0 | 46.7 |

- Together they save 16%. Version 3 fell from 320 to 285 µs with the same final root.
- The overlay saves 3% of execution, within the noise. With mimalloc it saved 11% in two runs. Its first version gained less,
  because growing the hash table read every key again; the table now holds the hashes.
- The prefetch saves 7 to 11% of a commit, against the two rows above it.
- Dropping deletions shows no gain in time. It stays because it logs 5% fewer bytes.
- The four claims save 5% of execution and 7% of a commit, and the skipped reads 11% of execution. Only the last exceeds the noise.

| Lost | Result |
|---|---|
| The same prefetch for the job rows of 32 transactions or timers (commit "Prefetch the job rows of 32 transactions or timers together") | 6.01-6.47 s against 6.32-6.78 s in four runs each. Commits, which it does not touch, differed by half as much. Removed |

## 400,000 jobs

One run each with `GERDT_SCALE=2`, whose 240 workers need 1,013 and 10,013 blocks. Both runs include pruning.

| Jobs | Execution, µs per job | Commit | Writes | Pruned |
|--:|--:|--:|--:|--:|
| 40,000 | 172 | 185 | 54.1 | 70% |
| 400,000 | 239 | 222 | 56.0 | 97% |

The writes explain 4% of the 29%. The rest was not profiled; the state is 291 MB against a 96 MiB cache, as in
[linear-cost.md](linear-cost.md).

## The estimates stay

`cost.rs` charges a job of this night about 400 µs, and it takes 290 to 460. `AddJobs` is charged 80 µs per job. The first
block, which only admits and leases jobs into an almost empty tree, takes 44. That is a lower bound, and the estimates are
for the worst case, so none was lowered.

## Next step: runs and dense jobs

Not built. No table has a fifth of the writes, and a write costs 6.2 µs with its share of the reads, so only fewer rows reach
the target.

A *run* is up to 16 adjacent positions of a batch. The submitter numbers positions longest first, so queue order is row order.

| Table | Key | Value |
|---|---|---|
| `JobSpecs` | Batch, position | As today, and the index in the file |
| `FileOrder` | Batch, first index | The positions of 1,024 indexes |
| `Runs` | Batch, first position | Owner, verifiers and each pool's lease once. Per job: stage, window, claim heights and encoding number |
| `RunTasks` | Worker, run | Bitmaps of the jobs to execute, claim and upload |
| `RunTimers` | Queue, height, run | None. It is the run's earliest deadline, and firing it applies each job's own |
| `JobQueues` | Share, rank, first position | The end of a range of queued positions |
| `Traces` | Batch, position, digest | As today |
| `Jobs` | Batch, position | Written once, at settlement |

One transaction claims any subset of a run. A challenge, a late lease or a claim by a third account *expands* its job: that
block writes today's `Jobs`, `JobStates`, `Claims` and `AccountClaims` rows, and sets a bit in the run. From then on today's
rules apply, so disputes need no second implementation.

Writes per job, by arithmetic from today's counts. *k* is the number of a run's jobs that a worker claims in one block.

| Rows | Today | k = 1 | k = 4 | k = 16 |
|---|--:|--:|--:|--:|
| Specification and name | 2.0 | 2.0 | 2.0 | 2.0 |
| `Jobs` and `JobStates`, or `Runs` and the settlement | 10.5 | 5.2 | 2.2 | 1.4 |
| Claims and the trace | 5.0 | 1.0 | 1.0 | 1.0 |
| Tasks | 7.4 | 5.5 | 1.5 | 0.5 |
| Timers | 7.9 | 7.9 | 2.0 | 0.5 |
| Queues | 2.8 | 0.2 | 0.2 | 0.2 |
| Encodings, without `JobEncodings` and with the verifier as a bit | 4.0 | 2.0 | 2.0 | 2.0 |
| Accounts, workers and their ranks (a guess) | 7.1 | 7.1 | 3.0 | 1.5 |
| All | 46.7 | 30.9 | 13.9 | 9.1 |
| At 6.2 µs each | 290 µs | 190 µs | 85 µs | 55 µs |
| Signatures of claims | 2 | 2 | 0.5 | 0.13 |

So the target needs workers that finish many jobs per block, which is also when the ledger is the bottleneck. Density should
lower the 6.2 µs, and a run's row of about 500 bytes raises it. Neither is measured.

| Affected | Change |
|---|---|
| Workers | They read `RunTasks` and claim subsets. Those of 0.3.0 know only `Tasks`, so a lease to one expands its jobs, at today's cost |
| Reports, the dashboard and `monitor` | An unsettled job's record is derived from its run. Reports sort by the index in the file |
| Payments and evidence | Identifiers keep the index in the file. A proof of a payout includes the specification, which holds it |
| Confirming a claim | The client reads the run, unless the job is expanded |
| Migration | None: every existing job counts as expanded, with its index as its position. Only a new action adds runs |
