# The roofline of a night

A night has 40,000 jobs with 2 MB results, one verifier, no disputes and 100 validators. *Measured* figures come from
the benchmark in [job-cost.md](job-cost.md). Its counts are exact, and its times
are from a busy machine. The other figures are arithmetic. They assume 50 µs per signature check, 1 GB/s per core for
hashing or erasure coding, and the 5 x 10^8 steps/s that the default parameters imply.

## At each validator

| Resource, per job | Version 3 | Version 4 | Source |
|---|--:|--:|---|
| Block bytes | 723 B | 751 B | Measured |
| Signatures | 2.24 | 2.43 | Measured: 2 claims, and slot releases, acknowledgements and watermarks |
| Point reads of the tree | 37.2 | 32.9 | Measured |
| Scans of the tree | 3.1 | 7.1 | Measured |
| Row writes and deletions | 53.2 | 46.7 | Measured |
| Bytes of those, in the state log | 5.3 KB | 5.5 KB | Measured |
| State after settlement | 1.76 KB | 1.70 KB | Measured |
| Hashes of the tree, at least | 53 leaves and their paths | 47 | One per write. A changed page of up to 1 KiB is hashed whole |
| Execution | 155 µs | 155 µs | Measured |
| Commit | 130 µs | 135 µs | Measured. Hashing is about 20 µs of it |
| Shard received, hashed and written | 59 KB | 59 KB | 2 MB / 34 |
| Results received for dispersal | 20 KB | 20 KB | One job in 100 |
| Shards encoded, hashed and sent | 59 KB | 59 KB | One job in 100 |
| Disk syncs | 0 | 0 | Per block: the state log, the shard log and those of consensus |

Pruning a job, a day later, adds 8 scans and 7 deletions under version 4.

| Version 4, per night | Cost | Floor |
|---|--:|--:|
| Execution and commit, in sequence | 11.6 s | 0.8 s, the tree's hashing |
| Signatures, on any cores | 4.9 s | 4 s with one per claim |
| Hashing shards, and encoding one result in 100 | 7.1 s | The same |
| Download at 1 Gbit/s | 25 s | 19 s, the validator's own shards |

Execution and commit limit the chain to 3,400 jobs/s on the measured core. They are 14 times above their floor, and the
difference is mostly cache misses, so it falls with the number of rows. With results, the download is the longer limit.

## Serial steps of one job

A transaction takes [0.8 to 1.3 s](latency.md) from its sender until a certified state shows it.

| Step | Version 3 | Version 4 |
|---|---|---|
| `CreateBatch`, once per night | 1 transaction | The same |
| `AddJobs`, whose block also leases the job if a slot is free | 1 transaction | The same |
| Execution, by the executor and the watcher at once | The job's time | The same |
| The executor's claim | 1 transaction | The same |
| The watcher's claim, which waits for the executor's | 1 transaction | The same |
| The window, which overlaps the watcher's claim | From the first claim | From admission, and `base_window_blocks` from the first claim |
| Its expiry | The leaders' bits in later headers | 1 round of watermarks, 2 blocks |

Those four transactions take 3 to 5 s. The result's upload and acknowledgement delay only the execution fee.

## At a worker

| Resource | Per job |
|---|--:|
| Execution, at the executor and again at the watcher | 0.2-20 s for 10^8 to 10^10 steps |
| Hashing the result, and encoding and hashing 5.9 MB of shards | 14 ms |
| Signatures | 1 claim |
| Upload by the executor | 2 MB, 16 ms at 1 Gbit/s |
| Disk syncs | 0 |

Each of 2,000 executors runs 20 jobs. Below about 1 s per job the validators bound the night. With
20-minute jobs it takes 6.7 hours, and the work above is 0.1% of one validator core.
