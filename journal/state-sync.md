# State sync

## Problem

A validator that is an hour behind must fetch 2 GB and vote within 60 s, while f peers lie and the
chain keeps changing the state. Peers have pruned the blocks that it missed.

Unless stated, figures come from one 32-core machine that other work kept busy, one run each.

## What to trust

The first plan checked each chunk as a range proof against one certificate. A header certifies the
state of an earlier block, and a restarted validator holds only its latest state. So if one of four
validators is far behind, a second dies and the other two restart, nobody has a certified state to
serve and the chain never resumes. A sync therefore trusts an offer that f+1 validators make. That
case is a test on real processes.

The offer also covers a manifest of chunk roots, so a chunk needs no proof, and a validator can tell
which chunks it already holds. CPU time for a 581 MB ledger state:

| Chunk format | Server | Receiver's check |
|---|--:|--:|
| Range proof | 17.1 s | 8.9 s, and it must hash again to build the tree |
| Rows checked against the manifest (chosen) | 3.0 s | 5.7 s, which builds the tree |

The manifest took 0.02 s, and staging the chunks 3.1 s.

## First runs, under a flood of new jobs

Four validators, one of which corrupts chunks, under a continuous load of new jobs.

| Version | State | Download | Voting after | All shards after |
|---|--:|--:|--:|--:|
| 24f7763: a state every 32 blocks | 470 MB | 39 s | not within 70 s | |
| e9dbeeb: a state every 8 blocks, follow-up rounds, mimalloc | 2,183 MB | 48 s | 165 s | 181 s |

The load average was above 200 in the first run, and fell from above 100 to 17 during the second. The
others' block interval went from 0.66 s to 0.48 s in the second, which shows only that change in load.
The returning validator peaked at 761 MiB.

### Why they missed the target

The download fits in 60 s. The blocks that the chain adds meanwhile do not: about 100 of them, and
under this load execution is barely faster than the chain.

Follow-up rounds were meant to close that gap, on the guess that 100 blocks change few chunks. The
guess was wrong for this load. After 96 blocks that added 103 MB, 506 MB of the chunks
differed. The likely cause is the queue of four million waiting jobs, which is ordered by run time and
so takes inserts everywhere. Those rounds also ran at about 10 MB/s instead of 50, probably because
staging and execution share the store's writer lock. Execution overtook every one of them. Follow-up
rounds now stop at the first that is overtaken.

## A night's load, on separate machines

No night queues four million jobs. The benchmark now adds, claims, checks and settles 600 jobs a second,
and the 2 GB are generated: 15 rows a job, with the key and value lengths measured on 96,004 real jobs. The
load is lighter than a real peak in two ways. Results have 4 KiB, not 2 MB, and a batch has 600 jobs, so
its changed rows lie closer together than those of a batch of 40,000. `rejoin_s` became stricter: the
validator must also be level with a peer.

Sixteen 2-core validators in three sites 100 ms apart, 1 Gbit/s, five liars, 240 workers. Traffic goes
through tunnels and the data directory is on a loop device, which both use the machine's cores. Each
group of rows had its own machines, whose speeds differ by up to 2x.

| Group | Version | Fetched | First round | Votes after | Its CPU time | Block rate |
|---|---|--:|--:|--:|--:|--:|
| 1 | 0.1.0 | 2,287 MB | 56 s | 64.8 s | 59 s | -1.5% |
| 1 | 0.1.0 | 2,387 MB | 55 s | 61.2 s | 56 s | -2.6% |
| 2 | 2b6de18: packed rows and batched hashing in the store, and the first three changes below | 2,182 MB | 36 s | 43.0 s | 32 s | -4.3% |

**The catch-up was the flood's problem.** Under this load one follow-up round replaces 160 blocks by
60 MB in under 4 s, even in 0.1.0.

**The download is bound by the receiver's CPU.** The link allows 2.2 GB in 18 s. In 0.1.0 the validator
took 54% of the machine, a quarter of that in single BLAKE3 compressions, and 23% was idle because no chunk
was checked during a checkpoint. In 2b6de18 half of the machine's time is in the kernel.

**A wrong guess: leader timeouts.** The returning validator is silent until it has caught up, so its
turns are skipped as they were while it was down. In group 2 the longest gap between blocks was 0.67 s,
below the 0.85 s timeout. The rate there is bound by latency, not by the block interval, so any work on the
serving peers shows in it. On one machine, where the interval binds, the loss was 0.0% for 1.3 GB.

| Change | Its own gain |
|---|---|
| A manifest's chunk roots come from the subtrees that the partition visits | 17-26 ms to 2-5 ms per 1.3 GB, on every peer for each retained state |
| Verified chunks queue while a checkpoint runs | Seven validators on the busy machine, the returning one on 2 cores, 2.2-2.4 GB, alternating: votes after 31.4, 28.6 and 27.7 s with a queue of one, and 31.3, 19.4 and 21.6 s with 96 |
| Staged pages bypass the cache | Not timed alone. Inserts and evictions were at least 7% of the validator's profile in 0.1.0 |
| One move to an offer with more peers | Not timed. In the first runs of groups 1 and 2, only 11 and 10 of 14 peers had connected in time to retain the state |
| Dropped: the server reads 32 KiB extents instead of single pages | CPU time for 171 MB, three alternating runs: 0.72-0.93 s to 0.47-0.67 s cold, 0.34-0.49 s to 0.17-0.25 s warm. That is 1% of a core for a peer that serves 8 MB/s |

Those six alternating runs measured the reference rate for only 4 s, and their block rates range from -14.6% to
+2.0%. Three earlier attempts, at a load average of 200, did not finish in 100 s. Pausing the workers reproduced
that symptom: an executor with over 16,000 pending uploads woke all of them whenever one finished.

Not tried: smaller chunks where few rows differ, pausing execution during a round, and compression.

### The flood again

`--history-mb 1500 --missed-jobs 400000` on the busy machine, four validators: 2,136 MB in three rounds,
voting after 46 s, block rate -10.6%. It is easier than the first runs, because the queue was a fifth as long
and leaders now limit the cost of a block. Those runs were not repeated, for lack of disk space.

### Power loss and partitions

On group 2, `bench chaos --seed 41 --duration 70` passed every check, with 772 saved transfers. All 16
validators lost power at 20 s and restarted at 23 s, and blocks flowed by 30 s. From 44 s no side of a partition had
a quorum. From 53 s one side had exactly a quorum, yet the height rose by only 11 until the network was healed at
67 s. The likely cause is TCP's retransmission backoff on the links that had been cut, which only the 15 s socket
timeout ends.

## Other failures

- The server first followed executed states through a `tokio::sync::watch` channel. That channel wakes
  its waiters in random order, so half of the runs of the simulation's determinism test failed. The
  executor now records the states itself, and eight of eight runs passed.
- States were first retained at all times. Each can hold 64 MiB, so they are now retained only while a
  peer is behind.

## Silent peers could prevent a sync

On two cores, the test in which peers drop a state hung: the download restarted about once a second and then stopped. The manifest
was requested from one peer at a time, in key order and a second apart. A peer that is not asked drops a state after 32 blocks,
so silent peers with the lowest keys could outlast every offer. At 400 ms blocks, 13 of them would suffice. The first manifest
page now goes to every peer at once.
