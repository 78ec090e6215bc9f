# The cost of a job under protocol version 4

## Problem

Executing and committing a job took 270 µs in 0.3.0. The target is 50 µs, and the same within 20% at 400,000 jobs.
Version 4 started at 350 µs, where version 3 took 320 on the same busy machine. A first pass left it at 290 µs, and 29% more
at 400,000. [A second pass](#second-pass-fewer-rows) and [wider tree nodes](wide-nodes.md) more than halved that, but
**the target of 50 µs is missed**.

```sh
GERDT_SCALE=20 cargo test --release -p gerdt-ledger --lib after_a_night -- --nocapture
```

The benchmark is that of [block-execution.md](block-execution.md), and now counts operations by table. Under version 4 it
first took 3,794 blocks and 580 µs per job, because `watch_cores` was 64 for 6,400 watcher cores and the windows followed
that number. With the right number it takes 127 blocks.

## First pass: where the time goes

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

### Each change alone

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

### 400,000 jobs

One run each with `GERDT_SCALE=2`, whose 240 workers need 1,013 and 10,013 blocks. Both runs include pruning.

| Jobs | Execution, µs per job | Commit | Writes | Pruned |
|--:|--:|--:|--:|--:|
| 40,000 | 172 | 185 | 54.1 | 70% |
| 400,000 | 239 | 222 | 56.0 | 97% |

The writes explain 4% of the 29%. The rest was not profiled; the state is 291 MB against a 96 MiB cache, as in
[linear-cost.md](linear-cost.md).

## Second pass: fewer rows

The wide-area night admitted 1,400 jobs a second, and we blamed the rows that admission writes. **That guess was wrong.** Measured
alone (`after_an_admission`), admission took 8 to 18 µs per job. `cost.rs` charged it 80, because it included the job's two leases,
and claims were charged for the same leases again. Leaders were filling blocks to a budget of time that no validator spent.

One constraint shaped the rest: `Jobs`, `Claims`, `Traces`, `Tasks` and `Workers` keep their encoding. Release 0.3.0's workers and
clients read them after the activation, and its `gerdt watch` would miss a lie silently if a claim had no row. So only private rows changed.

### Each change alone

Thread CPU seconds for 40,000 jobs, in three rounds with all versions side by side, on the wide nodes. The load average was 86 on 32
cores. Each row includes the earlier ones. The counts are exact.

| Change | Execution | Commit | Reads and scans per job | Writes | Written bytes |
|---|---|---|--:|--:|--:|
| Before | 3.95, 3.97, 4.06 | 3.15, 3.14, 3.07 | 39.9 | 46.6 | 5,487 |
| Timers and queues as bitmaps | 3.55, 3.68, 3.74 | 2.98, 3.03, 3.19 | 38.4 | 36.3 | 5,124 |
| No `AccountClaims` rows for the first four claims, and no reads of an unchallenged job's claims | 3.45, 3.48, 3.50 | 2.75, 2.74, 2.91 | 33.5 | 34.3 | 5,016 |
| `JobStates` only when the record does not imply it | 3.10, 3.36, 3.59 | 2.01, 2.29, 2.41 | 34.9 | 31.0 | 4,018 |
| One rank for all busy workers | 3.20, 3.39, 3.48 | 2.12, 2.22, 2.33 | 33.9 | 30.0 | 3,938 |
| A buffer per table in the overlay, and sorting by integer prefixes | 2.85, 3.21, 3.21 | 2.05, 2.43, 2.48 | 33.9 | 30.0 | 3,938 |

- **Bitmaps** hold 1,024 jobs of a batch per row. They remove 22% of the writes but only 5% of the time, so "a write costs 6.2 µs"
  was a wrong model: those rows were small and adjacent. What costs is a page that nothing else in the block touches. Admission alone
  falls from 9.6 to 6.8 µs.
- **Claims.** An unchallenged job's runs name its claimants, and their bond and trace are the job's. That saves 7%. Pruning such a job
  deletes its rows by key, without eight scans.
- **The predicted state** saves 9% with 3.3 writes, because each was a 310-byte row on a page of its own. Loading a job applies the
  lease, claims and settlement of its public record to the stored state. Saving compares that prediction with the real state and
  writes on any difference, so a wrong prediction cannot change a result. It would only cost time silently, so the benchmark's test bounds
  the writes. Predicting the deadline of a watcher that finished first took `JobStates` from 2.52 writes per job to 2.36.
- **One rank** shows no gain in time here. With a tenth of the workers and a long queue it leaves 0.2 rank writes per job, and it
  replaced the overlay's tracking of inserted rows, so it added no mechanism.
- **The overlay** saves 5% of execution, within the noise. The ratio of execution to the commit, which it does not touch, fell from 1.49-1.53 to 1.29-1.39.
- **Claims in job order.** A leader sorts its claim lane by job. Against a random order, execution fell from 3.99-4.39 s to 3.49-3.81 s.
  The benchmark now sorts too.

| Lost | Result |
|---|---|
| Boxing a loaded job's old copies, listing a worker's groups without allocating, and skipping the read of a watcher's role | 2.94-3.20 s against 2.91-3.22 s. Not committed |
| Huge pages, or a heap that never shrinks | 3.19-3.80 s against 3.33-3.44 s |
| Timers that are never cancelled, and are checked when they fire | Not built. Every stale timer would load its job, and make validators sign watermarks |
| A copy of the public record in `JobStates`, so that a job is one read | Not built. It saves 4.8 reads, but keeps the 3.3 writes that prediction removes |
| One transaction for several claims | Not built. Signatures took 4% of a validator's busy time in the wide-area night, and an executor claims less than one job per block |

### The result

Microseconds per job at a load average of 20 to 45, with the wide nodes in the second pass's figures.

| Workload | First pass | Second pass |
|---|---|---|
| 40,000 jobs, side by side | 213, 221, 226 | 110, 127, 131 |
| The same with `GERDT_TURN_BLOCKS=1` | | 88, 91, 103 |
| 40,000 jobs with `GERDT_SCALE=2`, during the next row's runs | | 129 to 158; median 142 of four |
| 400,000 jobs with `GERDT_SCALE=2` | | 171, 172, 172 |

On an idle machine, in alternating runs, release 0.3.0 took 182, 171 and 149 µs, and the second pass 95, 105 and 98. So a quarter to a third of the
earlier figures was the busy machine.

400,000 jobs cost 21% more, which narrowly misses that target too. Pruning adds 3% of writes. In the difference of two profiles, about
15 µs is the store's page cache, which the 290 MB state outgrows.

### The estimates

`cost.rs` now charges an admitted job 12 µs instead of 80, and a claim 70 instead of 100, plus the bytes of a trace that it names by
digest. A lease is charged only to the claim that ends it. The scheduler's budget bounds the leases that one block gives to idle workers.

### What is left

With `GERDT_TURN_BLOCKS=1`, blocks hold 2,000 jobs' claims instead of 400, as when the ledger is the bottleneck. Pages are then shared,
and the commit halves, but execution does not move. Its profile is flat:

| Part | Share of execution |
|---|--:|
| Reads and scans of the tree | 25% |
| Lookups and writes in the overlay, of which most wait for one of four dependent cache misses | 23% |
| Sorting and copying the block's changes | 12% |
| Decoding | 8% |
| Merging the overlay into scans | 7% |

Of the 30 writes, 24 are to public tables. The benchmark stores results before their jobs settle. A night that holds its results also
writes an unpaid fee for each job, which is not in these figures.

## Not built: runs and dense jobs

This design came from the first pass. The second reached its 31 writes at one claim per worker and block without it. It gains only
for workers that finish several jobs per block, and its batches would be unreadable to release 0.3.0. Its times assume 6.2 µs per write,
and its "today" is the end of the first pass.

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
