# The night on separate machines

## Problem

One machine cannot show where a full night spends its time: 100 validators need 19 of its cores for empty blocks. So we ran 100
validators on 2-core machines in three sites 100 ms apart, with 2,000 executors and 384 watchers on 384 cores, and 40,000 jobs
with 2 MB results. Every figure here is a single run.

## First run (d6f28b6)

The batch needed about 5 minutes; we stopped it at 39,999 settled jobs. At the peak a block took 7 to 15 s, validators reached
1.5 to 1.75 GB, and no job settled until the last 30 s, because no leader set its `drained` bits.

We guessed that shards were crowding consensus out. That was half of it. With empty results, three of four views still ended
without a block while the batch was being added.

| Profile of one validator, share of its two cores | 2 MB results | Empty results |
|---|--:|--:|
| Consensus and block execution | 7% | 33% |
| Result storage | 15% | |
| HTTP | 12% | 2% |
| The machines' network tunnel | 35% | 9% |
| Idle | 28% | 54% |

A block that added 5,000 jobs and made 8,000 leases took 2 to 3 s to execute and commit on one thread. Allocation, freeing tree
nodes and point reads led the profile. Leaders and voters both waited for that execution.

## Changes

| Change | Its own gain | Entry |
|---|---|---|
| mimalloc | 1.5-2.5 GB to under 0.8 GB, 35% less CPU, on one machine | [state tree](state-tree.md) |
| Large blocks relayed as shards | 654-1,986 ms to 394-446 ms per 1 MiB block, simulated | [block relay](block-relay.md) |
| Each block applied once; a lagging leader proposes an empty block; heavy roots held back | not measured apart | |

With these (e135b89) the night took 235 s against a floor of 125 s, and 334 of 380 views had a block. Blocks still averaged 0.82 s,
the certified height once stood for 15.5 s, adding the jobs took 107 s, and a quarter of the uploads were overdue. Again nothing
settled until the last 15 s. We think that this is because empty fallback blocks and backlogs leave the bits clear, but did not
count the bits.

That floor was inflated: the allocator had disabled huge pages, which doubled the cost of these short jobs.

## With cheaper execution (177a5a3)

This commit has huge pages again, the [page cache of bytes](block-execution.md), and uploads that wait while execution lags.

Together they took the calm night from 235 s to 166 s, against a floor of 67 s; we did not time them apart on these machines.
Blocks averaged 0.64 s, the longest gap was 10 s and adding the jobs took 80 s.

The attacked night took 554 s and was right. Its 4,155 disputes took 299 s at the median, against 41 s for a storm of 5,000 on
an otherwise idle ledger: moves competed with claims and shards, games outlasted G, and replays then took CPU from validators
that were already the bottleneck. Nine uploads in ten were overdue, which pays their execution fee to the verifier although the
executors were honest. The upload deadline should count only blocks in which validators accept uploads.

## Storms

- The first storms seemed to take 3 and 6 minutes to land their challenges. They had landed: the client confirmed each with its
  own request, 5,000 round trips in series. Loopback had hidden this. It now reads them together.
- With 48 defenders, G (40 s on a devnet) expired before the games of 5,000 playing sybils did, and validators queued 3,300
  replays. With 2,000 defenders all 5,000 ended at one instruction in 41 s.
- In the silent storm one validator received 2.9 GB of states and replayed 2,856 jobs and 1,123 segments, and 326 replays were
  pending after 640 s. Those counts include the preceding storm, which overlapped it by about a minute. With committees of f+1 its
  share of 5,000 is 1,700. The likely waste is that committees widen after a fixed time, whatever the backlog.

## Not tried

Widening a committee only when its members are idle; leaving the challenge lane's bit set in a fallback block when that lane is
empty; delaying dispersal until a batch's claims are in.
