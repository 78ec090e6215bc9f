# State sync

## Problem

A validator that is an hour behind must fetch 2 GB and vote within 60 s, while f peers lie and the
chain keeps changing the state. Peers have pruned the blocks that it missed.

All figures come from one 32-core machine that other work kept busy, one run each.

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

## Runs of `bench rejoin`

Four validators, one of which corrupts chunks, under a continuous load of new jobs.

| Version | State | Download | Voting after | All shards after |
|---|--:|--:|--:|--:|
| 24f7763: a state every 32 blocks | 470 MB | 39 s | not within 70 s | |
| e9dbeeb: a state every 8 blocks, follow-up rounds, mimalloc | 2,183 MB | 48 s | 165 s | 181 s |

The load average was above 200 in the first run, and fell from above 100 to 17 during the second. The
others' block interval went from 0.66 s to 0.48 s in the second, which shows only that change in load.
The returning validator peaked at 761 MiB.

## Why the target is missed

The download fits in 60 s. The blocks that the chain adds meanwhile do not: about 100 of them, and
under this load execution is barely faster than the chain.

Follow-up rounds were meant to close that gap, on the guess that 100 blocks change few chunks. The
guess was wrong for this load. After 96 blocks that added 103 MB, 506 MB of the chunks
differed. The likely cause is the queue of four million waiting jobs, which is ordered by run time and
so takes inserts everywhere. Those rounds also ran at about 10 MB/s instead of 50, probably because
staging and execution share the store's writer lock. Execution overtook every one of them. Follow-up
rounds now stop at the first that is overtaken; that change has not been timed, and no run has yet
shown a gain from them.

Not tried: smaller chunks where few rows differ, pausing execution during a round, and a load whose
backlog stays at one night.

## Other failures

- The server first followed executed states through a `tokio::sync::watch` channel. That channel wakes
  its waiters in random order, so half of the runs of the simulation's determinism test failed. The
  executor now records the states itself, and eight of eight runs passed.
- States were first retained at all times. Each can hold 64 MiB, so they are now retained only while a
  peer is behind.
