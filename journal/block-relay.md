# Relaying large blocks

## Problem

The library's broadcast has the leader send the whole block to each peer. At 100 validators and
1 Gbit/s, 1 MiB takes 99 x 8.4 Mbit / 1 Gbit/s = 0.83 s: twice the block interval, and close to the 1 s
proposal timeout. At 151 bytes a transfer, 10,000 transactions/s would need 1.2 Gbit/s from every leader.

## Options

| Option | Upload per block | Verdict |
|---|---|---|
| Whole blocks | 99 x size at the leader | Kept for small blocks |
| Transaction digests | Small | Only the next few leaders hold a transaction, so voters would have to fetch them all |
| A two-level tree | 10 x size at 11 validators | Built and [rejected](#the-tree-against-shards) |
| The library's coded marshal | About 3 x size everywhere | Certificates would sign a coding commitment instead of the header hash, for empty blocks too |
| **Shards under the library's broadcast** | About 3 x size everywhere | Chosen. Votes, certificates and storage are unchanged |

Whole blocks, the tree and shards were built. The roofline of shards is two uploads of 3 MiB, 50 ms, plus
one extra hop. The tree's is two uploads of 10 MiB, 170 ms, plus the same hop.

## Figures

100 simulated validators, 1 Gbit/s uplinks, 5-50 ms one way, a 400 ms interval; eight blocks of one seed
per row. The simulation charges no CPU time and has no TCP congestion control.

| Block | Sent | Gap between blocks | Proposal to first execution |
|---|---|--:|--:|
| Empty | whole | 394-428 ms | 220-293 ms |
| 64 KiB | whole | 404-462 ms | 255-287 ms |
| 64 KiB | shards | 396-438 ms | 221-277 ms |
| 256 KiB | whole | 456-628 ms | 328-411 ms |
| 256 KiB | shards | 388-440 ms | 228-281 ms |
| 1 MiB | whole | 654-1,986 ms | 751-1,030 ms |
| 1 MiB | shards | 394-446 ms | 244-281 ms |

The extra hop was expected to lose on small blocks. It does not show, because leaders propose a quarter of
an interval before voters may vote. Shards do cost 9,801 more messages and three times the total bytes, so
blocks go whole while the leader's upload is at most 8 MiB, which is 83 KiB at 100 validators.

## The tree against shards

Commit bdcd692 has the tree and the switches for these runs; the next commit removes them. The leader sends the block to √n random
connected peers, which forward it. Children confirm it, and after 350 ms the leader sends it directly to those that have not.
A *silent* relay votes but forwards nothing.

Simulated: 100 validators, 1 Gbit/s, 1 MiB blocks, a 250 ms interval. Gaps between six blocks of one seed:

| Faulty validators | Whole | Tree | Shards |
|---|--:|--:|--:|
| None | 920-934 ms | 252-282 ms | 248-252 ms |
| 33 killed | 676-708 ms | 260-288 ms | 248-252 ms |
| 33 silent | 920-934 ms | 302-559 ms | 248-254 ms |

Real sockets: 31 validators on 2-core machines in three sites 100 ms apart, through tunnels. Links are capped at 300 Mbit/s,
which gives a whole block the upload time that it has on 100 validators at 1 Gbit/s. `bench ledger` offered 10,000 transfers a
second. Each row is one run, stopped after 18 s and before the benchmark's final check. Figures are medians from the validators'
logs over the blocks above 290 KB, from the block's timestamp.

| Faulty | Method | Such blocks | Size | Arrival at a voter | At a quorum |
|---|---|--:|--:|--:|--:|
| None | Whole | 3 | 958 KiB | 548 ms | 831 ms |
| | Tree | 9 | 1,023 KiB | 566 ms | 704 ms |
| | Shards | 28 | 387 KiB | 121 ms | 129 ms |
| 10 killed | Whole | 2 | 338 KiB | 326 ms | 508 ms |
| | Tree | 9 | 1,023 KiB | 499 ms | 909 ms |
| | Shards | 25 | 567 KiB | 132 ms | 169 ms |
| 10 silent | Tree | 8 | 1,023 KiB | 671 ms | 845 ms |
| | Shards | 30 | 394 KiB | 128 ms | 141 ms |

Sizes differ because a slower method accumulates larger blocks under the same load. Shards finalized a block every 289 to 384 ms,
and the tree every 654 to 1,121 ms. Shards stay.

The simulation flattered the tree: with 1 MiB its roofline on these links is about 380 ms, and it needed 700 to 900. The simulation
has no TCP congestion window, and the tree sends a whole block over each of its connections where shards send an eleventh. We did not
measure that share. The tree's one advantage is a third of the total bytes.
