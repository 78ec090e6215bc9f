# Wide nodes in the state tree

## Problem

The store took two thirds of [a job's cost](job-cost.md): 2 µs per read and 3 µs per write. Hashing was 5% of its profile. The
rest waited for memory, where a miss took 200 to 300 ns. A read followed about 20 binary nodes of three cache lines each, and
after a checkpoint it also looked up every page on its path in the page cache. Roots, proofs and the page format had to stay.

## Method

The reads, scans and changes of the night benchmark were recorded and replayed against the store alone, so a build took seconds.
The machine's load average was 100 to 240 on 32 cores, and one binary varied by 20% between cores. So all versions ran at
once *on one core*, which makes them share its conditions. Figures are CPU seconds for 40,000 jobs, one for each core tried. Every run
ended at the same root.

## Each change alone

1.6 million reads and scans, and 1.9 million writes. Each row includes the earlier ones.

| Change | Reads | Updating the tree | Freeing | Checkpoints | All, with the log |
|---|---|---|---|---|---|
| Binary nodes | 3.36, 2.75 | 4.08, 3.26 | 0.83, 0.66 | 0.99, 0.82 | 9.58, 7.80 |
| Up to 16 children per node | 2.13, 1.89 | 3.78, 3.24 | 0.34, 0.28 | 0.59, 0.50 | 7.17, 6.21 |
| The last checkpoint's pages stay in the tree | 1.69, 1.52 | 3.35, 2.99 | 0.40, 0.34 | 0.50, 0.37 | 6.25, 5.52 |

**Wide nodes: 20 to 25% less.** A branch holds its children by value, and their split bits in the cache line of its reference counter.
A read now misses three times: that line, the child and its rows. The hashes between the children are recomputed, which costs
less than a miss. [An earlier argument](state-tree.md#packed-rows) rejected this, because each copy touches a dozen reference
counters. With prefetch instructions those misses overlap, and freeing became 2.4 times cheaper. The two were not timed apart.

A node ends where the subtree's size crosses a power of 8 pages. Filling nodes greedily from below was rejected by argument: each
update would push its unchanged siblings one level down.

**Retained pages: 11 to 13% less.** A page moves to the cache only after a checkpoint interval without a change. A checkpoint
now also compacts in the same pass, so it writes no parent twice.

**Vector loads in the hash kernel: 6 to 7% of an update** (4.15 to 3.91 s, and 3.30 to 3.06 s). The compiler had transposed with
gathers, and each partial block called `memcpy`.

Together, on a later ledger that writes a third fewer rows:

| Version | All | Peak, MiB | A proof of one row, µs |
|---|---|--:|---|
| Binary nodes | 5.29, 5.43, 5.38 | 143 | 8.9, 9.3, 9.0 |
| **Kept** | 3.77, 3.80, 3.76 | 127 | 12.1, 11.9, 11.9 |
| A node per power of 16 pages | 3.65, 3.66, 3.62 | 127 | 15.1, 14.6, 14.9 |
| 2 KiB pages | 3.58, 3.55, 3.55 | 115 | 15.3, 15.0, 15.2 |
| Both | 3.51, 3.52, 3.48 | 117 | 17.4, 17.0, 17.0 |

The price is a third more per proof, which recomputes the inner hashes. `store_benchmark 300000 skewed` (one run each) shows both
sides: commits fell from 130 to 81 ms and reads from 5.4 to 2.8 µs, and proofs rose from 9.7 to 16.6 µs. Serving clients was 2% of a
validator's samples in a night on 100 validators. Wider nodes gain 3 to 7% and cost proofs another 25 to 45%.

| No gain | Result |
|---|---|
| 512-byte pages | 7.40 and 6.33 s against 6.25 and 5.52 |
| Hashing 12 KiB of rows at a time instead of 48 | 6.10 and 5.42 s against the same |
| Huge pages, in the replay | 7.67 and 8.11 s against 7.87 to 8.17 |

A hash index of hot rows was not built. It would save one or two of a read's three misses, add one to each write, and need
a version for each speculated block.

## A stack overflow

Nodes are now passed by value, which enlarged every stack frame. A new test copies the deepest possible tree, of 1,152 levels, one row per
chunk; it overflowed 2 MiB. Splicing now pushes the subtrees on each side of a bound to the builder, without
recursion and in fewer lines, and the update's frames are smaller. The test has 1.5 MiB.

## Two threads

The next proposal waits for the root, so a validator's second core might shorten the update. Commit "Update the state tree on
several threads" gave each thread half of the sorted changes, and spliced the two results. **It lost, and was removed.** Seconds of
updates in three alternating runs:

| Cores | Threads | Wall time | CPU time |
|---|--:|---|---|
| Any of the busy 32 | 1 | 2.31, 2.10, 2.29 | 2.30, 2.07, 2.27 |
| | 2 | 1.78, 1.82, 1.91 | 2.61, 2.79, 2.65 |
| Two, at a high priority | 1 | 1.64, 1.87, 2.28 | 1.64, 1.87, 2.27 |
| | 2 | 2.55, 1.95, 2.24 | 2.98, 2.85, 2.72 |

The best case saves a fifth of the update, which is itself a quarter of a block's serial time on the cluster, for a fifth more CPU time. The
loss was not profiled, and two idle cores were not measured.

## 400,000 jobs

With 240 workers, on separate cores: one run of 400,000 jobs, against ten times the median of three runs of 40,000.

| Version | Jobs | Reads | Updating the tree | Freeing | Checkpoints | All, with the log | Peak, MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| Binary nodes | 10 x 40,000 | 22 | 32 | 8 | 5 | 72 | 96 |
| | 400,000 | 38 | 33 | 6 | 14 | 96 | 186 |
| Wide nodes | 10 x 40,000 | 14 | 26 | 4 | 3 | 53 | 77 |
| | 400,000 | 23 | 30 | 4 | 9 | 72 | 281 |

So the growth is in reads and checkpoints, not in the depth of the tree. A job of a large batch waits for many checkpoints, so
its pages are moved to the cache, evicted, read and hashed again. Lookups in the cache are 7% of that profile.
Retaining more intervals was not built: it would save at most those 7%, for up to 128 MiB each.

## Page faults

On virtual machines, the kernel's page allocation was 15% of the executing threads' time. A block's buffers were
returned to the operating system between blocks. Four validators of one network, in one night of 40,000 jobs:

| Free memory is kept for | Page faults | Peak, MiB |
|---|--:|--:|
| 1 s | 142,308 | 228 |
| 10 s (kept) | 67,068 | 232 |
| 30 s | 63,996 | 267 |
| 10 s, with huge pages | 8,471 | 239 |

## What remains

- An update hashes 2.7 rows and copies 290 bytes per write. The hash kernel is 6% of the profile, and no other function exceeds 12%.
- In a validator of a small network, reads of the tree are now 21% of applying a block. The rules and their overlay are most of the rest.
- From the code, a speculated block is not executed again when it is final. After a checkpoint, about four blocks' changes are
  applied to the tree a second time. A night has three checkpoints.
- The log's sync and the freeing of old states are not on the path from one proposal to the next, which reads speculated states.
