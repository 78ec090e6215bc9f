# The cost of executing a block

## Problem

With 100 validators on 2-core machines, 2,384 workers and 40,000 jobs, a block of about 5,000 new jobs
and 8,000 leases took 2-3 s, and a validator 920 MB. With 2 MB results, blocks took 7-15 s and a
validator 1.5-1.75 GB. The goals were a fifth of the CPU time and 200 ms per block. Neither is met.

## Measurements

`GERDT_SCALE=20 cargo test --release -p gerdt-ledger throughput -- --nocapture` settles 40,000 jobs
with 2,000 executors and 400 watchers on the real ledger and store. It has no signatures, results or
network. The figures are thread CPU times with mimalloc, from three rounds in which the versions ran
side by side on a shared 32-core machine.

| Version | Execution, s | Commit, s | Slowest block, s | Kept |
|---|---|---|---|---|
| Page cache of nodes | 8.15, 8.75, 9.11 | 6.58, 7.16, 7.17 | about 1 | |
| Page cache of bytes | 4.86, 5.17, 5.64 | 6.13, 6.29, 6.48 | 0.66-0.71 | Yes |
| The same, with 2,048 leases per pool and block instead of 4,096 | 5.87, 5.91, 6.27 | 9.07, 8.76, 9.12 | 0.85-0.93 | No |

**Page cache of bytes: 1.4 times cheaper, with the same state root.** By their sizes, a page's nodes
take about five times the memory of its bytes, so a 58 MB state did not fit in the 96 MiB cache. A
checkpoint also dropped the recently changed rows, which the next block read and hashed again. Now
point reads search the bytes of checked pages, a checkpoint caches what it writes, and an update
evicts the pages that it replaces.

**A wrong guess: a smaller lease budget.** It lengthened the slowest block and added 5% more writes.
The cause was not profiled. The budget bounds neither new jobs nor claims nor settlements.

## Changes whose gain is not measured

- The 16 retained change lists hold only keys, in one buffer per block.
- The storage threads run at niceness 5.
- A result upload waits while more than one final block awaits execution, and gets HTTP 503 after 2 s.

## What remains

The profile is flat: single BLAKE3 compressions 14%, allocating and freeing 13%, `memcmp` 11% (partly
the benchmark's own map), cache lookups 7%. A job costs 40 row writes. Not tried: fewer index rows per
job, batched hashing, updating pages without building nodes, a larger `dirty_bytes`, checkpoints off
the commit path, link-time optimization, and one work budget for transactions, timers and leases.
