# Hashes and snapshots

## Problem

Commitments may cost 5% of a run, a 10^8-step job may spend 10 ms on set-up, roots and encoding, and one core must answer 500
sybils on a 10^10-step job in 30 s. Figures are CPU times on the busy machine described in
[engine-translator.md](engine-translator.md).

## Roofline

A page is 79 BLAKE3 compressions. The batched AVX-512 code hashed pages at 5.4 GB/s from the L2 cache, 5.3 GB/s from
8 MiB and 4.5 GB/s from 64 MiB, so it is compute-bound. We had guessed memory: software prefetch, touching each page first and
one lane per page changed it by -9% to +4%. The only lever is hashing fewer bytes.

The stencil rewrites 8 MiB in each segment of 27 ms. That is 1.6 ms, or 6%, before the result and snapshots; we
measure 7.8%. The twelve other programs stay below 5%. A 10^12-step job has a stride four times as long.

A job that only fills 16 MiB and a 2 MB result takes 8 to 13 ms, of which hashing is 3.6 ms at the roofline. Erasure
coding ([results.md](results.md)) comes on top, so the largest kernel misses the 10 ms budget on this machine.
Committing the small pages below the first huge page in one call won three of four alternating pairs, by 1.5 to 4 ms,
and lost the fourth by 8 ms.

## The defender

500 games need about 2,870 dissections in seven rounds, and then the witnesses. Sixteen snapshots of 16 MiB fill the
benchmark's 256 MiB cache, so restoring one per request would replay 3 x 10^8 steps each time. The cache instead keeps the
last request's machine, and ascending requests cost one run per round.

| Version (one run each, two where two figures stand) | stencil | montecarlo | scatter |
|---|--:|--:|--:|
| Snapshots and idle machines | 34.9 s, 36.6 s | 7.3 s | 169 s |
| Regions of 128 KiB for runs below 2^22 steps | 29.0 s, 26.5 s | | |
| Partial snapshots for the last three rounds | 15.8 s | 6.2 s | 163 s |

Small regions cut the stencil's second round from 14 s to 5 s. They split huge pages, which raised scatter's from 35 s to 45 s.
The first version chose them by the step limit and so slowed the minimal job from 11 to 28 ms; the stride now decides.

Scatter misses the target. One run takes 10 to 13 s while other processes compete for the L3 cache, and almost every hash of
the second and third rounds finds most of its 4,096 pages dirty. Caching leaf hashes would shorten the third round, at 25%
more memory for every job. We did not build it, because the first two rounds alone take 60 s.

A 10^12-step stencil ran in 110 s with a 1 GiB cache. One dispute then took 0.4 s: eight dissections and the witness.

## Second pass over hashing and set-up

The hashing roofline above was the library's, not the processor's: one stream of 16 lanes waits for its own dependency chains.

| Change | Own gain (medians of alternating runs) |
|---|---|
| An own AVX-512 kernel with two interleaved streams | 5.5 to 7.1 GB/s from the L2 cache, 4.2 to 5.5 from 16 MiB |
| The same without volatile reads of the message (rejected) | only 1.1x the library |
| The same without prefetch (rejected) | 0.8x the library from 16 MiB |
| Prefetches spread over the rounds | 1.07x from the L2 cache, 1.18x from 64 MiB |
| One huge page at the start of RAM instead of 512 small ones | minimal scatter job 10.05 to 8.71 ms, short stencil job 4.06 to 3.14 ms |

The stencil's commitments still measure 7.3% (gcc) and 6.1% (clang) in `gerdt bench vm`.

The table's figures came from a small driver. `gerdt bench vm` reported 21 to 31 ms for the same minimal job, which we first took for
noise. The cause was mimalloc's `no_thp` feature, which calls `PR_SET_THP_DISABLE` for the whole process. The engine now clears
that flag. Under the `madvise` policy the heap still gets small pages; under `always` it can get huge ones once a job has run.
In three alternating pairs the minimal job went from 29.4, 31.1 and 27.3 ms to 5.8, 7.8 and 7.2 ms. With the erasure coding
that is 8.5 to 10.5 ms, on either side of the target.

## Second pass over the defender

`gerdt bench vm --steps 0 --dispute-kernel scatter`, CPU seconds, two runs per version. **All four ran without huge pages**,
because of that flag. Each change targets its own rounds; they were not timed in separate builds.

| Round | Before | After | Change |
|---|--:|--:|---|
| The job's first run, for scale | 11.7, 15.4 | 12.8, 11.9 | |
| 1 | 17, 16 | 17, 17 | |
| 2 | 53, 52 | 44, 42 | Faster hashing; small regions only if writes are sparse |
| 3 | 55, 48 | 36, 29 | Dirty leaves, and cached nodes inside pages |
| 4 and 5 | 41, 34 | 21, 19 | Round 4 precomputes round 5 |
| 6 and 7 | 17, 13 | 17, 13 | |
| Total | 182, 163 | 135, 120 | |

The stencil went from 18.2 to 15.5 s. With huge pages, at a moment when the first run took 5.7 s, the driver needed 86 s for scatter.

The 30 s target is out of this design's reach. Five rounds each replay nearly the whole job, which is bound by memory latency
and as slow natively, and round 2 hashes 5,190 x 16 MiB, which is 12 s at 7 GB/s. One snapshot per game would need 8 GiB.

## Binary games

At arity 2 a request has one step, from which the engine could infer no interval. So it left no partial snapshot, and each of the
28 rounds replayed nearly the whole job. The cache size was not the cause: the defender used 89 s of CPU with 256 MiB and 79 s with
1 GiB. The worker now passes the interval, and the engine computes four rounds as one dissection into 16 parts.

`gerdt bench flood --arity 2 --executors 1 --game-blocks 2000 --snapshot-cache-mib 256`, two pairs of runs on busy machines:

| | Resolution | Defender's CPU |
|---|--:|--:|
| One round per pass | 218 s, 116 s | 100 s, 120 s |
| Four rounds per pass | 90 s, 57 s | 33 s, 37 s |

Computing the next pass while the defender waits for selections was not tried.

## Eviction

LRU would keep only the end of a long run. GreedyDual-Size evicts the snapshot that saves the fewest steps per byte, which thins
them. This choice was reasoned, not measured.

## Third look

Nothing was changed at this point, and all three targets remained open.

- **Commitments.** A 512-bit instruction took 0.11 ns at best, which bounds the kernel at about 8.5 GB/s; it ran at 5.6 GB/s
  at that moment. Even the bound would take 4% of a stencil segment. We measured 6.5%, and 15% in one run on a second machine (13.5% for 0.1.0).
  Skipping the ancestors of unchanged pages was dropped, because looking up their old hashes took about 1% of Lua's time.
- **Set-up.** The minimal job took 5.4 to 9.0 ms here and 10.3 to 14.9 ms on the second machine (9.6 to 10.7 for 0.1.0), before
  3 to 5 ms of erasure coding.
- **Scatter.** The defender took 98 to 133 s, while one run took 4 to 11 s. In a profile, half of the time is the five replays, 30% is
  BLAKE3, and nothing else exceeds 5%.

## Fourth look

The defender is in [flood-defense.md](flood-defense.md). *Zen 5* is the busy machine above. *Zen 3* is a quiet one without AVX-512, which
reproduces the figures of the "second machine". All pairs are 0.2.0 against 0.3.0, alternating.

| `gerdt bench vm`, and `coding_benchmark` for 100 shards | Zen 5 before | after | Zen 3 before | after |
|---|--:|--:|--:|--:|
| Commitments of `stencil`, gcc | 7.8, 7.2, 8.9% | 4.8, 5.5, 6.0% | 11.7, 11.5, 12.9% | 10.8, 10.9, 10.8% |
| The same, clang | 7.8, 7.8, 7.5% | 6.2, 5.6, 6.4% | 11.7, 12.2, 12.5% | 10.5, 11.0, 10.6% |
| Minimal job, ms | 7.1 to 8.5 | 5.0 to 6.7 | 10.1, 8.9, 10.6 | 8.9, 11.0, 9.6 |
| Erasure coding, ms | 2.5 to 3.5 | 2.3 to 2.9 | 3.2, 3.0, 3.0 | 2.9, 2.9, 2.8 |

Set-up now meets its 10 ms with AVX-512 and misses it without. Commitments still miss 5% on `stencil`. `matrix` is at 4 to 5%, and on Zen 3 the
now faster `scatter` at 3.9 to 5.9%.

**Roofline.** The earlier 0.11 ns per instruction was too high: Zen 5 runs a 512-bit addition in 0.072 ns and a rotation in 0.143 ns. At
860 instructions per 16 compressions that is 13 GB/s. The kernel reaches 10.8 from the L2 cache at best, and 6.5 to 8.7 from 16 MiB.
The benchmark's stencil hashes 36 MB in a run of about 95 ms, so 5% needs 7.6 GB/s with all bookkeeping. In a profile taken before the last two
changes below, the kernel was 70% of the commitments. On Zen 3 a hash of 16 MiB took about 6 ms in the defender's second round, which is under 3 GB/s. By
the same rate, the minimal job's 18 MiB and the 6 MB of shards alone take about 9 ms.

| Change | Own gain, Zen 5 |
|---|---|
| `prefetcht0` instead of `prefetcht1` ([why](engine-prefetching.md)) | 4.7 to 6.5 GB/s on freshly faulted memory, none on other memory |
| Half of BLAKE3's G function in assembly | 8.4 to 9.0 GB/s from the L2 cache; from 16 MiB the best run 8.7 to 9.5, the median unchanged |
| Testing only a batch's first page for zeros, timed with the previous row | Commitments 7.0 and 6.0 ms to 5.9 and 6.2 ms: within noise. In the minimal job's profile, `memcmp` fell from 7% to under 0.3%, but the kernel's loads rose as much |
| Node groups with a mask, and an early exit from the snapshot size | Best of 21 runs: 5.3, 6.1, 8.0 ms to 7.2, 5.0, 5.8 ms: within noise |
| Erasure coding in stripes of 16 KiB | 2.5 to 2.3 ms, and a work area of 2 MB instead of 7.5. A disperser's encoding on Zen 3: 3.5 to 3.1 ms |
| The whole compression as one assembly block, in four orders (rejected) | 8.2 to 8.5 GB/s against 8.4 |
| Prefetching 4 or 16 pages ahead, or one line per page for the TLB (rejected) | +2% to -34% |

With glibc's allocator the striped encoding took 7.6 ms and six times the page faults. The binary uses mimalloc, and now the example does too.

Not tried: an own AVX2 kernel, which would have to be over twice as fast as the library's assembly. Nor did we double the default stride. That would
halve the cost, but add a round to every game and double each segment replay, while a 10^12-step job has four times the stride already.
