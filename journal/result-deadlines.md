# One rule for results

## Problem

Version 3 had four ways to get a withheld result stored: f+1 reports of a missing shard, a backstop by height, a
reassignment that suspended the watcher, and a run after finality. Their interactions caused seven of the eight
fault-test seeds that found defects. The reports existed only to move the fee fairly, yet anyone could suppress them by
mimicking congestion. Every encoding also paid for a timer row that was written three times.

## The rule

A result that is not stored by its deadline becomes a lease of the verifier's pool. Only the last option of each
question was built.

| Question | Option | Objection |
|---|---|---|
| Who gets the fee? | The executor, at finality | Without a verifier, nobody would have a reason to upload |
| | The verifier, after the deadline | Congestion would move it |
| | **The executor, once its own encoding is stored by anyone** | A withholder with the right encoding is paid, but late. One with a false encoding is not |
| What retries? | The lease lasts until the result is stored, and its expiry retries | The upload occupies a slot that a payout may wait for, and full disks on the validators would suspend every honest watcher |
| | **The claim ends the lease, and the deadline repeats at doubling ages** | A dead watcher still costs one lease expiry, and a week has at most 13 deadlines |
| When is the deadline? | After the claim | Needs a timer for every result |
| | **After finality** | A result that is stored during its window, as on a real night, never has a deadline row |

Encodings are numbered in order of creation and share one retention, so a block finds the expired ones by reading the
table's first row. Counted from the code, a result that is stored before finality costs 9 row writes over its life
instead of 13, beside the shared counter and acknowledgement group.

One part of the reports' machinery stays, in the repair: a validator rebuilds its shard of an overdue encoding that f+1
others hold. Otherwise a batch without a verifier would lose a result whose worker died one shard short of the quorum.

## Activation

A week of nights leaves 280,000 timers, too many for the activating block. Each later block deletes 1,024 and schedules
a deadline for each pending upload; the deadline heights are a function of the job alone, so repeats write one row.
Version 3's sweep then covers the verifiers that have no encoding.

## Readers

`batch wait --results` used to wait for every verifier's run, and so for two hours on a second verifier without
watchers. It now needs one verifier's stored encoding, and reads no scheduler row.

## Storage in the simulation

The seeded simulation submitted only transfers, because result storage ran on its own Tokio runtime. Its decisions now
sit in `ShardStore` and `RepairPlanner`, which use no socket, thread or clock. A simulated night runs them on a disk that
tears and fails, with an executor that withholds a third of its results and sends another third to only f+1 holders.
After every step, the correct validators' disks must restore each stored result after a power loss. HTTP, the
dispersal's queues and the download's hedging are still tested only with real processes.

## Shards straight from workers

Not built, because the links of the reference cluster rule it out. These are computed times for 40,000 results of 2 MB,
100 validators and 48 worker machines, all at 1 Gbit/s.

| Path | Into a validator | Out of a worker machine | Shard requests per validator |
|---|--:|--:|--:|
| Through a disperser | 3.15 GB, 26 s | 1.67 GB, 13 s | About 5,000 |
| Straight to the holders | 2.35 GB, 19 s | 4.9 GB, 39 s | Up to 40,000 |

The erasure code triples the bytes, and the workers have half as many links as the validators. A worker with 20 results
in a night also has nothing to batch. Direct upload would win only with more than 72 worker links, and by at most 7 s.
