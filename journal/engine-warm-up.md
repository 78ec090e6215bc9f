# The translator's warm-up, and its remaining headroom

Figures are CPU times on pinned threads of a shared AMD EPYC (Zen 5) at load averages of 60 to 140. Variants ran alternately, 16 to 24 times.
Two copies of one variant differed by up to 0.7% in a mean of 14 to 17 programs.

## Problem

SQLite's first job of 2 x 10^9 steps took 3.9 s instead of 0.4 s, and about 0.6 s more with [proofs](engine-equivalence.md). A log showed 15 full
translations of up to 0.3 s. Each followed at most 2 million interpreted steps, which take about 20 ms, and three quarters of the translated edges had
run fewer than 32 times. The roofline is one optimized translation: 8 microseconds per edge, or 0.33 s.

## Each change's own gain

Milliseconds for a process's first 16 jobs of 5 x 10^8 steps, of which about 800 are execution for SQLite. Each row has its own baseline.

| Change | SQLite | Mean of 6 | Later speed | Kept |
|---|---|---|--:|---|
| Wait for 200 interpreted steps per edge | 5,098 to 3,954 | 1,701 to 1,569 | 1.00 | as 32 more per translation |
| And only ever translate edges that ran 32 times | 2,248 | 1,318 | 0.96; SQLite 0.88 | for drafts |
| The same with 128 times | 2,296 | 1,451 | 0.96 | no |
| Drafts, then all edges optimized; sparse usage tables | 4,043 to 2,147 | 1,509 to 1,334 | 1.00 | yes |
| Drafts only | 1,919 | 1,241 | 0.85 | no |

Optimizing again after 64 times the steps instead of 8 saved 6% of 20 such jobs and cost 0.7% later, so we chose 32. The sparse tables were not timed alone.
Four times longer slices and fewer samples together gave nothing measurable.

## Speed after the warm-up

Translated code takes 92% to 97% of a job, and the rest is hashing, the kernel and samples. The [instruction counts](engine-trees.md#roofline) remain the
roofline: 1.0 to 1.45 per step, against 0.83 to 1.0 natively. We found almost nothing more.

| Change | Speed | Kept |
|---|---|---|
| `mov` instead of `movsxd` for words whose upper half is unused | 1.01 and 1.03; gcc's stencil 1.04 and 1.06 | yes |
| Every word loaded unsigned and extended on demand | 1.00 | no |
| No GS prefix, with the guest at a fixed low address | 1.00 | no |
| Hot jump targets aligned to 64 bytes | 1.015 and 1.00 | no |
| More inlining; more, larger or repeated duplication | 0.99 to 1.01 each | no |
| More or fewer conditional moves | 0.99 each | no |
| `lea` for small shifts; reuse of equal sums and extensions | 1.00 each | no |
| Four to eight times as many samples | 0.99 | no |
| SDK: 11 fewer guest registers; no scheduling after allocation | 1.00 each | no |
| SDK: `-funroll-loops` | 0.92 | no |

`double` stays at about 0.07 x native. Native floating point would have to reproduce every intermediate register and step count of the
library routines, and no proof here could cover that. It needs a machine version with the D extension.

## Result

`gerdt bench vm --steps 2000000000 --repeats 5 --programs DIRECTORY`, ten processes at once on an otherwise idle 32-core machine. Geometric means
over gcc's and clang's builds, in three alternating runs. The six held-out libraries were chosen before any change and never profiled.

| Set | 2700f5d | 931d33d |
|---|---|---|
| Held out: CRoaring, divsufsort, libdeflate, ML-DSA, wasm3, yyjson | 0.873, 0.864, 0.859 | 0.859, 0.859, 0.867 |
| The earlier hold-out set, now partly profiled | 0.842, 0.850, 0.855 | 0.852, 0.851, 0.855 |
| The eight tuned libraries | 0.808, 0.814, 0.781 | 0.784, 0.781, 0.797 |
| A new process's first 2 x 10^9 steps, median seconds: SQLite, QuickJS, Lua, zstd | 2.27, 1.37, 0.63, 0.55 | 1.35, 1.04, 0.57, 0.62 |

So the later speed has not improved. The margin over the earlier 0.81 comes from a quieter machine. The held-out mean spans 0.46 (libdeflate)
to 1.36 (yyjson). Two programs became slower:

- clang's SQLite, from 0.80 to 0.61. It reaches 75 new edges after its first optimization, and the drafts have by then raised the miss limit to 22 million
  steps. Interpreting them takes 8% of the next ten jobs. That explains part of the loss.
- clang's stencil, from 0.76 to 0.62. The time is in translated code. It is the same without drafts, narrowed loads or the prefetcher; we have not found the cause.
  gcc's build, which the built-in workload uses, went from 0.86 to 0.90.
