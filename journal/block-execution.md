# The cost of executing a block

## Problem

With 100 validators on 2-core machines, 2,384 workers and 40,000 jobs, a block of about 5,000 new jobs
and 8,000 leases took 2-3 s, and a validator 920 MB. With 2 MB results, blocks took 7-15 s and a
validator 1.5-1.75 GB. The goals were a fifth of the CPU time and 200 ms per block. The first round met neither.

## Measurements

`GERDT_SCALE=20 cargo test --release -p gerdt-ledger throughput -- --nocapture` settles 40,000 jobs
with 2,000 executors and 400 watchers on the real ledger and store. It has no signatures, results or
network. The figures are thread CPU times with mimalloc, from three rounds in which the versions ran
side by side on a shared 32-core machine.

| Version | Execution, s | Commit, s | Slowest block, s | Kept |
|---|---|---|---|---|
| Page cache of nodes | 8.15, 8.75, 9.11 | 6.58, 7.16, 7.17 | about 1 | |
| Page cache of bytes | 4.86, 5.17, 5.64 | 6.13, 6.29, 6.48 | 0.66-0.71 | Yes |
| The same, with 2,048 leases per pool and block instead of 4,096 | 5.87, 5.91, 6.27 | 9.07, 8.76, 9.12 | 0.85-0.93 | No |

**Page cache of bytes: 1.4 times cheaper, with the same state root.** By their sizes, a page's nodes
take about five times the memory of its bytes, so a 58 MB state did not fit in the 96 MiB cache. A
checkpoint also dropped the recently changed rows, which the next block read and hashed again. Now
point reads search the bytes of checked pages, a checkpoint caches what it writes, and an update
evicts the pages that it replaces.

**A wrong guess: a smaller lease budget.** It lengthened the slowest block and added 5% more writes.
The cause was not profiled. The budget bounds neither new jobs nor claims nor settlements.

## Changes whose gain is not measured

- The 16 retained change lists hold only keys, in one buffer per block.
- The storage threads run at niceness 5.
- A result upload waits while more than one final block awaits execution, and gets HTTP 503 after 2 s.

## Second round

The goals were a third of the CPU time per job, 100 ms per block, and 10,000 transfers a second in a
quarter of a core.

**The benchmark had hidden more than half of the cost.** It settled the night in 44 huge blocks, whose
rows share pages, and had no results. It now has 100 validators, random keys, encodings,
acknowledgements and slot releases, and takes 148 blocks. A job then costs 53 row writes, and cost
640-680 µs instead of 290.

Thread CPU seconds for 40,000 jobs, in three rounds with the versions side by side. The machine's load
average was 70 to 150 on 32 cores, so differences below 15% are noise. Checkpoints count as commit time.

| Version | Execution | Commit | Slowest block, ms | Kept |
|---|---|---|---|---|
| 0.1.0 | 9.6, 9.7, 10.2 | 15.8, 16.4, 16.9 | 417-443 | |
| [Packed rows and batched hashing](state-tree.md#packed-rows) | 7.0, 6.3, 7.7 | 6.3, 5.7, 7.1 | 279-349 | Yes |
| Also writes indexed by table, and lease scans that resume | 6.0, 5.9, 5.5 | 5.0, 5.4, 5.2 | 258-312 | Yes |
| The same with 2 KiB pages | 5.1, 6.1, 5.5 | 4.6, 6.2, 5.2 | 154-354 | No |
| The same with thin LTO and one codegen unit | 5.2, 5.2, 6.2 | 4.6, 5.3, 5.8 | 224-393 | No |

That is 270 µs per job, 2.4 times less, with the same final root. The third row includes other
changes to the rules. Its commit code is that of the second, so the fall in that column shows the
noise. An earlier pair of runs gave 6.3 s and 5.9 s of execution for its own two changes, which were
not timed apart.

A transfer fell from 12.4 µs to 7.0 µs (one run of 400,000), or 7% of a core at 10,000 a second,
without its signature.

| Wrong guess | Result |
|---|---|
| Putting a node's hot fields in one cache line, and touching a page's lines before parsing it | 5.7 s against 5.9 s of execution, then 6.1 s against 6.0 s |
| Descending the tree for 32 jobs' rows in lockstep, so that their misses overlap (d1acd64) | 5.7-6.2 s against 5.9-6.3 s in four runs each. Removed: each rule would have to list its tables |
| Huge pages, in this single-threaded benchmark | No gain. They do help [a validator](state-tree.md#allocator-options) |

### A real network

Four validators, 200 executors and 200 watchers on an idle 32-core machine; 40,000 `montecarlo` jobs of
25,000 to 2,500,000 steps with 1,000-byte results; three alternating runs. The newer commit has many
other changes.

| | 0.1.0 | ac8d7d6 |
|---|---|---|
| Night, s | 30.6, 26.9, 27.8 | 21.3, 21.5, 22.3 |
| Longest gap between blocks, s | 1.94, 1.30, 1.23 | 0.40, 0.38, 0.39 |
| Submission, s | 8.4, 7.0, 6.2 | 8.8, 8.9, 9.2 |
| Peak memory of a validator, MiB | 649, 692, 736 | 607, 607, 624 |
| CPU time of all validators, s | 133, 120, 114 | 135, 134, 141 |

Total CPU time did not fall, and that difference was not profiled. In a similar run on the busy
machine, applying blocks was 28% of a validator's samples and its HTTP threads 37%. With four
validators each admits nearly every transaction and serves a quarter of the workers.

### The cost budget

A leader estimates each transaction's cost, and [limits it per lane](../docs/design/mempool.md). The weights
are rounded from the figures above and from block logs: adding a job takes about 20 µs, and 60 µs more
are allowed for its two leases.

The first budget was 150 ms for all lanes together, at 150 µs per job and 200 µs per claim. On 100
validators claims used it up. The `general` lane then got 250 to 400 jobs per block, and adding the
jobs took 74 to 91 s, although a block of 550 ms executed in about 100 ms on the validator examined.

### 400,000 jobs

Four validators, 100 executors and 100 watchers shared 8 busy cores; one run each, and neither was
left to finish.

| Version | Progress |
|---|---|
| Watchers release slots without limit | Changed rows per 100 blocks fell from 700,000 to 250,000. The submission was incomplete after 9 minutes |
| No early release with 8 released jobs per slot | 347,386 jobs settled in 10 minutes: about 700 a second in the first half and 400 in the second. Peak memory 863 MiB |

Watchers had run ahead of the executors, and those examined held 2,500 to 2,900 tasks each. Every poll
proved all of them, which took CPU time from the executors and widened the lead.

The cost per job still depends on the batch's size. With 400,000 jobs and the same workers the ledger
benchmark took 167 s of execution and 184 s of commits, or 880 µs per job instead of 270 (one run, which
also prunes). The likely cause is that the rows in use no longer fit the 96 MiB cache. It was
[measured later](linear-cost.md).

## What remains

Neither the third nor the 100 ms is reached in the benchmark. Timers and leases have only their own
budgets of 4,096 items.

The profile is flat, and bound by cache misses. A job makes about 40 reads of the tree at about 1 µs
each, and no table has more than a sixth of them. Longest-first leases scatter a block's jobs over the
pages of ten tables. Numbering jobs by length would make them dense, but reports and payment
identifiers rely on the file's order. [Version 4](job-cost.md) has fewer index rows per job.
