# The cost of a tiny job, with groups of claims

## Problem

A validator spent 210 to 310 µs on a job without compute. The targets are 25 µs, and 400,000 such jobs in 35 s with 100 validators.
**Both are missed.** A job now costs 113 to 152 µs, and the second target was not measured.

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

## What is left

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
