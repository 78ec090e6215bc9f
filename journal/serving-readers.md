# Serving readers

## Problem

2,000 workers each follow one key range, and each dispute move waits until the previous one is
provable. Readers must cost little, must not slow blocks, and should see an effect soon.

## Idle subscribers

Waking every long poll at every block would be 5,000 wakeups a second. Instead the publisher looks
each subscriber's range up in the block's sorted changes and wakes only those that match.

One validator, 250 ms blocks, 15 s per sample, alternating, on a heavily loaded machine:

| Waiting queries | CPU, ms | Resident memory |
|--:|---|---|
| 0 | 560, 680, 720 | 36 MiB before the first connection |
| 2,000 | 840, 810, 760 | 60 to 74 MiB |

That is about 1% of a core.

## Readers that never read

Unsent replies share 128 MiB. Refusing requests when that is exhausted would let 32 stalled
connections deny service, so replies shrink to 40 KiB instead, and stalled connections close after 10 s.

## Sharing among addresses

A fixed rate per address cannot fit both one worker and 2,000 behind one address. So addresses take turns in each
thread's queue, and only the number of requests in progress is limited. Turns are not weighted by cost, so replies
above 256 KiB have their own queue. Waiting ranges are looked up on the execution thread, where 8,192 queries of 256
ranges would be two million lookups a block; beyond 32,768 a wide query simply waits for the next block.

## Which state a header commits to

The parent's state gives the shortest delay: an effect is provable one block after its own. But a
voter must have computed a root before it votes on it.

1. The first version committed to the leader's newest root, and a leader applied unexecuted ancestors
   a second time. On 100 two-core machines, blocks that took 2 to 3 s to execute made three views in
   four time out.
2. Now each block is applied once. A leader holds a root back for as long as its block took, less
   half an interval, and proposes an empty block if its ancestors take over an interval. This has
   not been measured on those machines.

A leader also waits up to half an interval for its parent's root. Behind full blocks that wait is
harmful: at 16,000 transfers/s on four validators, with a load average near 80, it gave 9,871, 9,977
and 11,730/s, against 13,734, 10,203 and 13,062/s without. Three earlier pairs, with load averages
from 90 to 355, had suggested the opposite twice. The wait is now skipped behind a block that is
three quarters full. Its gain on a wide-area network is unmeasured.

Both waits were later replaced by [applying proposals during the vote](latency.md).

## Throughput

`gerdt bench ledger`: four validators on loopback, 10,000 transfers/s for 20 s, every receipt proven
by its client. The versions ran at different times and also differ in the store, ledger and client.

| Version | Load average | p99 to proven receipt, s | CPU per validator, s | Peak MiB |
|---|---|---|---|---|
| First | 45 to 64 | 1.02, 0.99, 1.17 | 16.3, 16.6, 16.1 | 421 to 435 |
| First, with mimalloc | 38 to 59 | 1.10, 1.13, 1.01 | 17.2, 17.1, 17.1 | 513 to 535 |
| Commit 0d07533 | 22 to 35 | 0.97, 1.57, 0.99 | 13.7, 13.8, 13.5 | 222 to 277 |

That is 68 µs per transfer, against a floor of 14 to 24 µs for a batched signature. In the first
profile, signatures took about 25%, the C library 19%, the kernel 14% and state lookups 8%. The guess
that another allocator would help was wrong for this load; mimalloc was adopted later for its memory
use under blocks full of jobs.

The rate was not held with less CPU. With a load average near 300, p99 was 4.9 to 22 s. Near 90, a
100 s run fell to 7,499/s with a p99 of 51 s and 827 MiB, and 16 validators reached 7,196/s. A 100 s run
near 300 confirmed only 6% of its transfers within 60 s. No long run on an idle machine exists, so a
slowdown as the state grows is not ruled out.
