# The roofline of a night

A night has 40,000 jobs with 2 MB results, one verifier, no disputes and 100 validators. *Measured*
figures come from the benchmark in [block-execution.md](block-execution.md), whose traces have five
segments and whose claims commit to no shards. The others are arithmetic. They assume 50 µs per
signature check, 1 GB/s per core for hashing or erasure coding, and the 5 x 10^8 steps/s that the
default parameters imply.

## At each validator

| Resource | Per job | Per night | Source |
|---|--:|--:|---|
| Block bytes | 790 B | 32 MB | Measured |
| Row writes and deletions | 40, of 4.0 KB in all | 158 MB | Measured |
| State after settlement | 1.5 KB | 58 MB | Measured |
| Execution and commit | 290 µs | 11.5 s | Measured |
| Signatures of claims | 2 | 4 s | Executor and watcher |
| Shard received, hashed and written | 59 KB | 2.35 GB, 2.4 s | 2 MB / 34 |
| Results received for dispersal | 20 KB | 0.8 GB | One job in 100 |
| Shards encoded, hashed and sent | 59 KB | 2.35 GB, 4.7 s | One job in 100 |
| Disk syncs | 0 | | Per block: the state log, the shard log and those of consensus |

That is 23 s of CPU time before consensus, HTTP, proofs, slot releases and acknowledgements, and 25 s
of download at 1 Gbit/s. Execution and commit run in sequence, which limits the chain to 3,500 jobs/s
on the measured core. The tree's hashing takes about 2 s of their 11.5 s, so they are about six times
above that floor.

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
