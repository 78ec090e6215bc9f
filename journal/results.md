# Storing results

## The problem

A night is 40,000 results of 2 MB. With 34 of 100 shards sufficient, that is 4 million shards of 59 kB, or 235 GB, within
five minutes, beside consensus on validators with two cores and 1 Gbit/s.

Roofline per validator, computed for the chosen design from the coding times below:

| Work | Amount | Time |
|---|--:|--:|
| Receive 40,000 shards and 400 whole results | 3.15 GB | 25 s |
| Send the shards of those 400 results | 2.35 GB | 19 s, in the other direction |
| Write | 2.35 GB | 12 s at an assumed 200 MB/s |
| Encode | 400 x 3.5 ms | 1.4 s |
| Check shards | 40,000 x 15 µs | 0.6 s |

The link is the limit, at a twelfth of the budget. The design's job is to keep per-shard overheads below it.

## Options

Workers now [send shards themselves](result-transfer.md). At first, only the chosen options were built. The figures for the others are arithmetic.

| Decision | Rejected | Chosen |
|---|---|---|
| Who sends shards | The worker: 200,000 worker-validator pairs, 4 million requests whatever the result size, 5.9 MB sent per job. Its floor is lower, 19 s | One validator: 40,000 uploads, then batches over 10,000 connections between validators |
| Which validator | The worker's own: at 500 small results/s each sees 5 a second, so batches stay tiny | A function of the encoding's number, the same for up to 256 small results |
| Transport | The consensus connections: shards would share a TCP buffer with votes, and there is no back-pressure | HTTP, which also lets repair reuse the client's download code. The cost: the seeded simulation does not run this service |
| Entitlement | A signature per shard: 40,000 checks per validator, and still no bound | The shard root in the claim: 35 bytes, no further transaction. It also makes the verifier's check of the encoding a comparison |
| When | After finality: liars use no disk, but a worker holds every result for a window, or a day if a verifier is slow | After the claim, overlapping the window |
| Acknowledgement | A BLS certificate per result (about a minute of each validator's CPU), or job identifiers in transactions (32 MB of blocks) | Bitmaps over consecutive numbers: 16 bytes per 64 results and validator, one state row per 64 results |
| Disk | A file per shard: 40,000 files and syncs a night | An append-only log with an index file, synced once per block interval |

An upload's reply does not wait for a sync. Only the ledger acknowledgement does, and it is the only thing that anyone trusts.

## Holes found in the first rules

- "The fee goes to the lease holder once the result is stored" paid a withholder for the verifier's upload. An overdue upload now pays
  the verifier (R4).
- Giving the fee to a verifier whose root differs would let a submitter, who is usually its own verifier, avoid every fee by lying about
  the root. So a bad encoding still earns its fee. It saves its uploader no bandwidth.
- Shard index = position in the validator set would make all 99 others download the whole night after one removal. Holder indexes are
  stable instead (R6).
- A data file's upload keyed by its commitment could be blocked with false chunk hashes. It is keyed by the manifest (R7).

## Measurements

All on one 32-core machine shared with compilers and other benchmarks, at load averages of 110 to 380. They are single runs, and show
orders of magnitude only.

`cargo run --release -p gerdt-client --example coding_benchmark`, medians of 51:

| Result, shards | Commit (worker) | Encode (disperser) | Check one shard | Decode from recovery shards and verify |
|---|--:|--:|--:|--:|
| 2 MB, 100 | 2.7 ms | 3.5 ms | 15 µs | 8.6 ms |
| 2 MB, 4 | 0.73 ms | 0.85 ms | 142 µs | 1.5 ms |
| 4 KiB, 100 | 52 µs | 58 µs | 2 µs | 0.34 ms |

The guess that allocating the coder's 7.5 MB work area would add several milliseconds and need a pool was wrong.

`gerdt bench night --executors 8 --job-count 1000 --min-steps 10000000 --max-steps 100000000 --timeout 90`:

| Validators, result | Settled | All stored | Claim to stored, p50 / p99 | Block interval | Storage threads' CPU per validator | Validator memory, p50 |
|---|--:|--:|--:|--:|--:|--:|
| 100, empty | 45.8 s | | | 0.50 s | 0.06 s | 79 MiB |
| 100, 4 KiB | 47.6 s | 24.6 s | 2.6 / 7.9 s | 0.52 s | 0.08 s | 85 MiB |
| 4, 2 MB | 15.5 s | 14.4 s | 2.3 / 4.6 s | 0.25 s | 2.06 s | 119 MiB |
| 100, 2 MB | timeout | | | about 1 s | 0.96 s | |
| 100, 2 MB, tmpfs | timeout | 900 in 91 s | 26 / 43 s | 1.65 s | 0.52 s | 130 MiB |
| the same | timeout | 564 in 94 s | 28 / 42 s | 2.05 s | 0.49 s | 129 MiB |
| the same, `--timeout 200` | 112.9 s | 58.4 s | 9.9 / 24 s | 1.21 s | 0.53 s | 133 MiB |
| 100, empty, tmpfs | 44.2 s | | | 0.51 s | 0.05 s | 79 MiB |

The timeouts were first blamed on 100 validators syncing one disk, but tmpfs did not help. Sampling the last two 2 MB runs showed a
saturated machine on which the network mostly got 3 to 5 cores, against about 12 in the runs with empty results. In the last run, blocks
stayed as slow after all results were stored. That points to other processes rather than storage traffic, but it does not prove that
storage leaves the block rate alone: that needs an idle machine or separate ones.

CPU time is the more reliable figure. The last 2 MB run cost each validator 1.9 s more than the empty one, of which 0.5 s were in the
storage threads. Extrapolated, a night costs at most 75 CPU-seconds of the 600 that two cores have in five minutes. At this low rate
few shards can share a request. Ten sampled validators had at most 419 open descriptors, against 182 with empty results.

A worker that encodes is 11 MiB larger (28 against 39 MiB); the coder's multiplication table is 8 MiB.

With 4 validators, repairing 100 results of 2 MB took 11 s (the rate limit allows 6 s), `result get` with one validator frozen took 1.5 to
1.9 s, and submitting a 256 MiB data file took 41 s, with a validator's peak memory at 342 MiB. That version synced the directory after
each chunk; it now does so once per file. That change was not measured, nor were the probe and demotion that keep a frozen validator
from holding an upload for the 15 s request timeout.

With 100 validators, repairing 100 results of 2 MB took 27 s, `result get` with 33 frozen took 1.9 to 2.8 s, and submitting a 16 MiB
data file and its program took 41 s. Repair then downloaded one batch of at most 8 MiB at a time and waited for f+1 replies, so slow peers kept it below its rate limit.

## Cheaper dispersal

On 100 two-core validators, storage took 15% of both cores, HTTP 12% and the network 35%, and block execution starved.

| Change | Evidence |
|---|---|
| Shards up to 256 KiB wait 200 ms for others, and 8 consecutive 2 MB results share a disperser. The old limit of 32 KiB excluded every 59 kB shard | `strace` of one of 31 validators on one machine, 620 results: 611 incoming shard requests before, 184 after |
| An offer precedes the result ([deadline](upload-deadline.md)) | A test counts one transfer while 100 validators are asked. Before, each retry after 24 blocks dispersed again |
| Synced shards are evicted from the page cache | `post_alloc_hook`, the first touch of a page, was 56% of the storage thread on a fresh virtual machine |
| A request's buffer grows 16-fold toward its declared length | Not measured alone |
| Repair skips pending encodings by their bitmap, instead of reading each row every second | Not measured alone |
| A worker writes results beyond 4 MiB per thread to temporary files | Six executors with a backlog peaked at 176-189 MiB before and 89-101 MiB after |

31 two-core validators in three sites 100 ms apart, 200 executors, 4,000 results of 2 MB, in the order run. CPU seconds are means over
four validators. The new build also has unrelated changes, which affect the last column most.

| Build | Storage threads | HTTP threads | Whole machine | All stored |
|---|--:|--:|--:|--:|
| New | 2.8 | 2.0 | 27.4 | not reported |
| 0.1.0 | 4.6 | 2.3 | 31.3 | 23.0 s |
| New | 2.5 | 1.9 | 27.9 | 22.2 s |
| 0.1.0 | 4.0 | 2.2 | 33.7 | not reported |

The script's 42 s limit ended two benchmarks before their report; their validators had written as many bytes as in the other runs. A
182 kB shard, received and sent, now costs the two thread groups 1.1 ms instead of 1.6 ms. The eviction's own share is not established:
8 s profiles of the last two runs had `post_alloc_hook` at 1.5% of the machine with it and 0.25% without. On a machine whose memory has
been touched, appending 335 MB took 285-302 ms of CPU time, 374-387 ms with eviction, and 99-116 ms with `O_DIRECT`. That would need
aligned records and a file system that supports it, and was not built.

With the offers and the new deadline, but before the eviction, a full night on 100 validators had no overdue upload, calm or attacked.
All results were stored after 101 s and 136 s, before the last payout.

### What did not help

- **Copies.** A shard is copied five times outside the kernel: out of the coder, into the request, out of the HTTP buffer, by decoding, and
  into the log's record. Copying was 12% of the two thread groups' samples, so only the buffer growth was removed. The largest cost is the
  network, and every byte still crosses it once.
- **Batching, on loopback.** Six executors with very short jobs stored 620 results in 10.7 s instead of 6.4 s (one run each, one validator
  under `strace`). The likely cause is that each upload now waits 200 ms within a window of 16 MiB.
- **Parallel repair, at 31 validators.** Both builds rebuilt 16.3 results a second, against a limit of 16.5. The window is for the 100
  validators at which single downloads reached under a quarter of the limit, and was not measured there.

The shard index takes 18 MiB for seven nights of 40,000 results, and stayed there over 21 nights of insertions and pruning. That was
measured on a map of the same types, not on a running validator.
