# The cost of a silent storm

## Problem

A silent challenger forces f+1 validators to replay a segment. With 5,000 disputes, 34 validators and
16 MB states, that is 2.7 TB of start states. We assumed that those bytes were the bottleneck.

All figures are single runs on a shared 32-core machine at a load average of 60 to 330. Byte counts are
exact; CPU times are inflated and noisy.

## Smaller states

States of 10^10-step jobs at the start of segments 1, 4 and 16, with a stride of 2^28:

| Option | Stencil | Scatter | Monte Carlo |
|---|--:|--:|--:|
| Non-zero writable leaves (the export format) | 8.45 MB | 17.04 MB | 825 B |
| Only the leaves that the segment touches | all leaves | all but one | not comparable (2 leaves) |
| LZ4 | 3.59, 8.49, 8.49 MB | 17.11 MB | about 200 B |
| zstd level 1 | 2.47, 6.01, 6.32 MB | 17.04 MB | about 190 B |
| 4-byte shuffle, then zstd level 1 | 2.29, 5.14, 5.31 MB | 17.0 MB | about 200 B |

Sending touched leaves was the expected winner and gains nothing: 2^28 steps touch all of a 16 MiB working
set. It would help only a job with much more memory than one segment visits. Compression saves at most
13% of an even mix of the kernels at segments 4 and 16, and costs each receiver CPU time. Neither was kept.

## Fewer states

A validator can recompute the start state from c_0 instead. Measured with `gerdt bench storm --validators 7
--sybils 100 --min-steps 600000000 --max-steps 3000000000 --executors 4 --strategy silent --game-blocks 8`,
which needs 300 segment replays:

| Policy | State bytes | Validators' CPU | Resolution |
|---|--:|--:|--:|
| Always wait for the state | 2.10 GB | 94 s | 75 s |
| Wait, but let spare cores race the suppliers (kept) | 2.04 GB | 124 s | 63 s |
| The same, and recompute at once up to 32 steps per state byte | 0.83 GB | 175 s | 73 s |
| Always recompute | 0 | 209 s | 69 s |

About 40 s of each CPU figure is consensus and ordinary jobs, judging by floods in which nothing was replayed.
Resolution is dominated by G and by the machine's load.

Recomputing is the only option that cuts the bytes much, and the third row was the first to ship. Scaling
the rows to the reference deployment showed that it saves the wrong resource. There each validator has
1,700 replays, 2 cores and 1 Gbit/s. These times are extrapolated, not measured:

| Policy | Link time | Core time |
|---|--:|--:|
| Always wait | 95 s | 150 s |
| Recompute up to 32 steps per byte | 38 s | 380 s |
| Always recompute | 0 | 480 s |

The storm is bound by CPU even when every state is sent, so the fixed threshold was removed. The race keeps
the gain where it exists: when links or suppliers are slow or dead, cores are idle and recompute, and a
member that has finished declines the state. It needs no constant that depends on the hardware.

The limit is the suppliers' upload. If a few machines defend thousands of disputes, each sends 34 copies of
each state, and validators end up recomputing most of them.

## Fewer replays

In a backlog every committee has widened to 2f+1 before its turn comes, which could double both costs. So
a supplier's first round goes only to the first f+1 members, and a member serves its own first committees
before those that it joined by widening. At 100 disputes this made no measurable difference (2.06 GB and
127 s without, 2.04 GB and 124 s with; 300 completed replays in both). We kept it for the long queues of
a full-size storm.

## 5,000 disputes on one machine

`gerdt bench storm --validators 7 --censors 2 --executors 24 --min-steps 10000000 --snapshot-cache-mib 512`,
release build, load average 40 to 90. With the default `--min-steps` the local reference run alone exceeded
two minutes, so these jobs are shorter, and most have one segment. All 5,000 jobs were disputed at once and
every sybil lost, with no wrong payout, stuck job or slashed honest bond.

| Strategy | Resolution | Lost at one step | Ordinary inclusion, p99 | Ordinary finality, p99 (calm: 4.8 s) | Largest validator |
|---|--:|--:|--:|--:|--:|
| play | 111 s | 4,237 | 1.1 s | 7.6 s | 685 MiB |
| stall | 127 s | 2,807 | 1.0 s | 8.0 s | 674 MiB |
| silent | 138 s | 0 | 0.8 s | 5.3 s | 571 MiB |

Games and replays race, and the first evidence counts: some prompt games outlasted G, and over half of the
stalled ones ended before the replay queue reached them.

## Sharing the backlog

With 100 validators and 33 censors the silent storm was stopped after 640 s. One validator had replayed 2,856 whole jobs, and we
blamed R, which expires whatever the backlog. That was mostly wrong: by D6 a job that is shorter than a segment with its state is
replayed whole at once, and most of these jobs are. And a censor drops its own attestations, so an honest validator's share is
5,000 x 34 / 67 = 2,537, not 1,700.

The waste was among the backups. All served their queue in one order, so 33 of them executed a replay that lacked one attestation.
And where a widened committee held all censors, each of its honest members had to attest. We simulated the queues with equal
replays and a ledger lag of ten replays. Each cell is the storm's duration in replays:

| Backups | No censors | 10 | 33 |
|---|--:|--:|--:|
| One common order (0.1.0) | 1,710 | 2,276 | 3,410 |
| Each has its own pseudorandom order | 1,710 | 2,041 | 3,410 |
| Validators outside the committee join too | 1,710 | 2,295 | 3,490 |
| Both (kept) | 1,710 | 1,933 | 2,584 |
| Lower bound | 1,700 | 1,888 | 2,537 |

With 33 censors neither change helps without the other. `replay/assignment/tests.rs` holds the shipped order to within 5% of the
bound. No rule changed, because any validator's attestation has always counted.

Two smaller changes were not timed apart. Recomputation, relays and a whole replay behind a pending segment now wait for an idle
thread. And a supplier's later rounds go only to as many members as attestations are missing.

At dc2af18, with 100 two-core validators 100 ms apart, 33 censors and 500 executors, the storm took 407 s, with 136 GB of states.
Ordinary jobs were final 2.2 s later than when calm at p99, and 7 s later at worst. That is one run, and it had ten times the
suppliers of the earlier one.

## The night's job sizes

The 407 s were for jobs of at most 10^9 steps, and we expected longer ones to miss the target. That run had counted 37,191
recomputed segments against 20,297 supplied ones. Suppliers all start at once and back off in step, so we concluded that validators
were either busy or starved of states, and recomputed the rest from the job's start. We gave the rounds a random delay, offered to
every validator, and widened a round only after one without progress (b798e54).

Single runs on the same machines: 7 two-core validators 100 ms apart, 2 censors, 150 executors, and 2,000 silent disputes on jobs of
10^8 to 10^10 steps. The counts include the censors' replays.

| Binary | One execution of all jobs | Resolution | Whole jobs | Recomputed segments | Supplied segments | States |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 472 s | 155 s | 5,257 | 1,633 | 1,386 | 10.4 GB |
| Spread offers, and the faster engine | 271 s | 103 s | 5,374 | 1,665 | 1,373 | 10.4 GB |

No count moved, so we reverted the change. We had misread the counter: it includes jobs' first segments, which need no state. The
gain is the engine's. After the 42 s of G, the time fell by 46% and the cost of one execution by 43%.

There is also little duplication left to remove. The five honest validators completed 6,239 replays where 6,000 are needed, and
their cores were 98% busy or more. Every one of f+1 validators must execute the segment, so only a faster engine or a shorter
stride lowers that floor.

## 50,000 disputes

`gerdt bench storm --jobs FILE --sybils N` with 4 validators, 16 executors and playing sybils, on Monte Carlo jobs of 10^5 to 10^6
steps. Single runs at a load average of 50 to 130, where the 5,000 took 10 to 31 s.

| Disputes | Commit | At once | Resolution | Validators' CPU | Executors' CPU | Largest validator |
|--:|---|--:|--:|--:|--:|--:|
| 5,000 | 0747abc | 5,000 | 15 s | 55 s | 41 s | 410 MiB |
| 50,000 | 0747abc | 35,904 | 249 s | 987 s | 401 s | 1,154 MiB |
| 5,000 | a657dc7 | 5,000 | 10 s | 43 s | 34 s | 341 MiB |
| 50,000 | a657dc7 | 50,000 | 153 s | 846 s | 321 s | 969 MiB |

The second pair has [bounded resends and sends](attacked-night.md). Without the limit on concurrent sends, 50,000 simultaneous
games exhausted each validator's 4,096 requests per address, and the benchmark failed.

Ten times the disputes cost executors 9.6 times the CPU, but validators 20 times. The games outlast G, so validators also
escalate them, and a third ended by replay. [Large storms](large-storms.md) separates the causes.

## Version 4

Release 0.3.0 took 240 s, and we had put all of that down to CPU. But leaders charged each attestation 400 µs, the cost of the one that
settles the job. At 150 ms per block, 170,000 of them fill 453 blocks: 170 s with 33 censors, or 212 s with G. And each challenge was
charged for the longest trace and input, so 5,000 filled 23 blocks.

An attestation now costs 30 µs plus its share of the certificate, and a challenge follows its job's size. One run each of 5,000 silent
disputes on jobs of up to 10^6 steps, with 10 validators and 3 censors on one busy machine:

| | Challenges landed | Resolution, with G at 20 s |
|---|--:|--:|
| Before | 8.8 s | 41.9 s |
| After | 2.5 s | 33.1 s |

That network needs 4 attestations per replay instead of 34, so it shows the challenges' gain and hardly that of attestations.

We then suspected the suppliers' backoff, whose rounds are 32 s apart in the end. A model with 100 validators, their queues, inboxes
and links, and 1.7 cores each for replays, says otherwise. The figures are seconds after G.

| | No censors | 33 censors |
|---|--:|--:|
| Execution alone, spread evenly | 74 | 111 |
| Rounds at most 32 s apart, as shipped | 81 | 123 |
| At most 8 s apart | 81 | 122 |

So the backoff stayed. Execution bounds the storm: 34 validators replay about 2.3 x 10^8 steps per dispute. A calm validator of the
wide-area network has only 1.2 of its two cores idle, most of the rest being the kernel's networking. That makes the bound 105 s, or
157 s with censors, before the 23 s of the challenges and G. The target of 120 s needs more cores or a shorter stride.
