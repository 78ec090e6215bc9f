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

## Eviction

LRU would keep only the end of a long run. GreedyDual-Size evicts the snapshot that saves the fewest steps per byte, which thins
them. This choice was reasoned, not measured.
