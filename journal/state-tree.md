# The state tree and its storage

## Problem

Clients need proofs that a list is complete: a worker's tasks, a batch's jobs. The ledger needs scans
from the head of queues whose rows are constantly deleted. The first plan was `jmt` over `fjall` or
`redb`. `jmt` hashes keys, so it cannot prove a range.

The goals were 10,000 changed rows per 250 ms block on one core, one disk sync per block, and 2 GB of
state in bounded memory. The simulation needs a store with no threads, on a disk that it controls.

All figures come from one 32-core AMD EPYC machine that other work kept busy. Times vary by a third or
more between runs. Byte counts repeat exactly.

## The tree

These were compared by argument, not built.

| Tree | Verdict |
|---|---|
| Sparse Merkle tree on hashed keys | No order |
| AVL or B-tree | The root depends on history, so a sync must copy the shape too |
| Treap or prolly tree | An attacker grinds key hashes to make it deep or wide |
| Crit-bit tree | Chosen: ordered, a function of its rows, and no deeper than a key has bits |

## The engine

`store_benchmark` with 2 million rows of about 200 bytes, then 200 blocks of 10,000 changes; one run
each. `ledger` mixes a moving window of jobs, worker rows, receipts and a queue. `skewed` scatters
Zipf-distributed updates over all rows. Commit 01bd291 has the other engines.

| Engine | Load | `ledger` commit | Bytes written per byte changed | Queue head scan | `skewed` commit | Bytes written per byte changed |
|---|--:|--:|--:|--:|--:|--:|
| `fjall`, no Merkle tree | 3.8 s | 20 ms | 2.0 | 82,300 µs | 27 ms | 1.9 |
| `redb`, no Merkle tree | 7.4 s | 61 ms | 8.9 | 3.7 µs | 413 ms | 49.8 |
| `jmt` over `fjall` | 162 s | stopped after 200 s | | | | |
| Own, first version (c18c793) | 6.0 s | 52 ms | 2.2 | 0.5 µs | 737 ms | 36.0 |
| Own, tuned (881f098) | 5.8 s | 58 ms | 2.1 | 0.9 µs | 467 ms | 13.2 |

`fjall` is far better at scattered writes, but a scan from a queue's head walks 400,000 tombstones.
`redb` writes four times as much before any tree is added. Both read a cold row faster: 6-30 µs
against 22-42 µs, because a page is hashed again on every load.

With 10 million rows (2.2 GB) the tuned store took 44 ms per `ledger` commit and 293 ms at worst,
22 µs per cold proof, 169 MiB of memory, and 24 ms to restart. The slowest restart in any run was 1.3 s.

## Each change alone

One million rows, 40 `skewed` blocks, three alternating runs. The `ledger` times stayed within noise.

| Change | Mean commit, ms | Bytes written per byte changed | Kept |
|---|---|--:|---|
| None: 2 KiB pages, compaction at twice the live size | 845, 626, 644 | 25.2 | |
| 4 KiB pages | 908, 878, 813 | 38.5 | No |
| 1 KiB pages | 362, 434, 410 | 12.8 | Yes |
| Compaction at three times the live size | 558, 543, 536 | 17.8 | Yes; the disk usage test's bound rose from 3 to 4 times |
| mimalloc | 531, 444 (one run's figure was not recorded) | 25.2 | Later, for memory |

## A wrong guess: memory

The single-threaded benchmark stayed near 200 MiB, so the allocator looked unimportant. A real
validator allocates nodes on many threads, and glibc keeps an arena for each. Three validators after
400,000 submitted jobs, one run each:

| Allocator | Peak memory, GB | CPU, s |
|---|---|---|
| glibc | 1.5-2.6 | 59-64 |
| glibc, `MALLOC_ARENA_MAX=1` | 0.49 | 69-75 |
| mimalloc without huge pages (chosen) | 0.65-0.70 | 38-42 |

## Packed rows

With a node per row, scattered updates cost about 45 µs a row. In a night's profile, single BLAKE3
compressions were 16%, allocating and freeing 20%, and cache lookups 7%.

A subtree whose rows fit a page is now one node that holds their bytes, in the encoding of pages and
sync chunks. An update merges bytes, hashes the whole page again, and allocates only the nodes above
it. That repeats more hashes, so they are computed 16 at a time, a level at a time. The `blake3` crate's
batch interface takes only whole 64-byte blocks, so the store has its own kernel, in safe Rust that the
compiler vectorizes. One cache of nodes replaced the two of bytes and nodes. Roots and files are unchanged.

Commits of [a night](block-execution.md#second-round) fell from 15.8-16.9 s to 5.7-7.1 s, and hashing to
about 8% of the profile. The packing and the kernel were not timed apart. The `store_benchmark`
figures above predate both.

Considered but not built: caching a page's leaf hashes, which costs 32 bytes a row, and wide interior
nodes, each copy of which touches a dozen reference counts. Those were [built later](wide-nodes.md).

## Checkpoints beside commits

The limits that trigger a checkpoint depend on the blocks alone, so all validators stopped to write tens
of megabytes at about the same height. A checkpoint now writes one version while commits continue, and
then repeats them on its own tree and log. That applies a few blocks twice, but needs no mutable node.
In one night on the busy machine five checkpoints took 128 to 443 ms each. Its own effect on a night
was not measured.

A speculated block keeps its tree for the commit. After a checkpoint that tree is built again: it would
keep the old nodes in memory, and may refer to deleted segments.

## Allocator options

A heap profile of a night with 4,172 disputes showed 198 MB live, of which the store had about 155 MB.
The rest of a validator's 400 to 600 MiB is mostly the allocator's. On 2-core virtual machines page
faults were prominent in the profile.

Four validators of one network each had other options, during 40,000 jobs on 8 busy cores. Two runs:

| Options | Page faults | User CPU, s | Peak, MiB | Kept |
|---|---|---|---|---|
| None | 178,637; 156,686 | 26.0; 27.2 | 522; 476 | |
| Purge after 60 s | 135,418 | 25.6 | 530 | |
| Also huge pages | 4,569 | 23.3 | 669 | |
| Also no reclaim on free | 7,902; 7,558 | 23.5; 24.7 | 563; 517 | Yes |
| The same with the default purge delay | 9,137 | 24.6 | 507 | |

mimalloc decides on huge pages before `main`, and 2,000 workers should not get them. So a validator
executes itself again with these options in its environment.

Without the options, over seven nights of 40,000 jobs with nothing pruned, the median validator had 482,
540, 552, 565, 550, 562 and 572 MiB, and the highest peak was 677 MiB. The options were
[revised later](validator-memory.md).

## Checks

- For trees of up to six rows, every possible pruning is verified against a grid of ranges.
- The model test found that the first verifier refused an honest proof of an empty range that starts
  at an existing key.
- The durability tests fail the disk at every write and then cut the power. Removing each of the six
  syncs in the log and segment code in turn made them fail.
- Another test commits in the middle of a checkpoint, and fails the disk at every write of both.
