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
| A two-level tree | 10 x size at 11 validators | One faulty relay cuts off a tenth of the voters; with f down, every vote is needed |
| The library's coded marshal | About 3 x size everywhere | Certificates would sign a coding commitment instead of the header hash, for empty blocks too |
| **Shards under the library's broadcast** | About 3 x size everywhere | Chosen. Votes, certificates and storage are unchanged |

Only the first and the last were built. The roofline of the last is two uploads of 3 MiB, 50 ms, plus
one hop.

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
