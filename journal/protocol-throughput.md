# The cost of applying a block

## Problem

Blocks are applied on one thread. 10,000 transactions a second leave 100 µs each, for the ledger and the store together.

## Measurement

`crates/ledger/src/tests/scale.rs` times `apply_block` over a job's whole life, on a `BTreeMap` in memory: no signatures, no
authenticated store and no result storage. Release build, AMD EPYC at a load average of 50 to 245 on 32 cores, so trust the ratios.

An undisputed job is two transactions, about 48 row reads and 40 row writes (4 kB). Those counts are exact, and they are the roofline:
at an assumed 0.5 µs per operation on a large ordered map, a transaction costs 22 µs.

## Changes

40,000 jobs, six alternating runs each.

| Version | Median | Range | Slowest block, median |
|---|--:|--:|--:|
| First | 4.27 s | 3.64-4.73 s | 153 ms |
| Encodings allocated at their exact size | 3.48 s | 3.14-4.45 s | 99 ms |
| Also pool totals written once per block | 3.34 s | 2.91-3.54 s | 84 ms |

The profile showed about a third of all samples in the allocator: `borsh::to_vec` reserves 1 KiB, even for an empty index row. The
second gain is within the noise, and those totals were [later removed](protocol-scheduler.md). What remains is flat: key comparison,
allocation and copying, spread over every rule.

First and last version at full size, three runs side by side:

| Load | Transactions | First | Last | Last, per second |
|---|--:|--:|--:|--:|
| 400,000 jobs, 2,000 executors | 800,800 | 56-63 s | 43-50 s | 16,000-18,700 |
| 50,000 disputes, played out | 400,100 | 21-23 s | 16-23 s | 17,600-25,100 |
| 25,000 sybils on one job | 76,071 | 2.4-5.4 s | 1.6-4.3 s | 17,700-48,400 |

From 40,000 to 400,000 jobs, writes per transaction stay at 20. Reads rise from 17 to 24, probably because a scan of the available
workers passes the entries that its own block deleted.

## Not done

Caching workers within a block would help this benchmark, where each claims four jobs a block, but not a real night, where each claims
at most one. The next real gain is fewer rows per job, since every write also costs the store a path of hashes.
