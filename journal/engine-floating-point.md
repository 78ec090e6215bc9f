# Translating floating point

## Problem

Floating-point models must run within 1.5 times the CPU time of `gcc -O2`, with exact NaNs, exact exception flags, exact stops
and a proof for every translation. qemu, which has the first two, took 20 times native on the held-out models (3.5 to 59).

All figures are from a shared AMD EPYC (Zen 5) at load averages of 50 to 150 on 32 processors, in the development profile,
which has debug assertions. Single runs of one binary differed by a factor of two.

## Roofline

x86 has a scalar instruction for each common operation, with the same finite results and flags, so the limit is scalar
native code. Native `-O2` also vectorizes simple loops twofold, which puts `gemm` at 2 at best.

## Decisions

**Index instructions, not addresses.** Compressed instructions break `pc = base + 4 * index`, on which every pass relied. A linear
sweep now numbers the instructions and rewrites jump offsets in those units, so no pass changed. An instruction that overlaps the
sweep's is left to the reference.

**Lazy NaNs and boxes.** The simplifier already skipped sign extensions that no user needs. A result's canonicalization and boxing are
values of the same kind: arithmetic reads past them, and they are computed only for stores, exits and joins with loaded values.
In the proof, each result of the host is a fresh atom that equals no value of the guest until it is canonicalized.

Speculating that no NaN occurs would have been simpler, but rasters mark missing cells with NaN. For the same reason a minimum or maximum
with a NaN first called the reference and no longer does: a kernel with a third of its cells missing went from 3.7 s to 0.41 s (native 0.29 s).

**A cache of the flags, kept valid by signals.** `stmxcsr` waits for earlier operations. In a loop of 4.5 ns with a division and a
square root it added 2 ns, and 6 ns once its result was read. Matching gcc's idiom alone is not enough, because the saved flags stay in a register
that the state hash covers. So the frame caches the flags, and MXCSR unmasks every exception whose flag is clear. In the steady state none
occurs, and an access is a load or a comparison. After a `SIGFPE`, 256 accesses take the slow path before the cache is filled again, which bounds the cost of signals.

**Changes of the rounding mode are interpreted.** We had planned a guard, until glibc's `sin` and `cos` turned out only to read the mode. A loop that
calls `fesetround` twice per division takes 19 times native; one that clears and tests flags, or takes square roots of NaNs, 4 times.

**Templates.** Conversions, minimum, maximum and `fclass` have no theory in the checker. It matches their instructions and their slow
paths one by one, and tests establish their meaning. `fclass` is a table lookup because glibc's `fmax` calls it twice.

## Each change's own gain

Time without the change over time with it, on the six tuning models from the stock compiler: the mean of the four best of 24
alternating runs. Two identical binaries differed by 1% in the mean and by up to 8% on one program.

| Change | Mean | Largest | Kept |
|---|--:|---|---|
| The cache of the flags (medians of 21 pairs) | 1.38 | `riemann` 7.2, `catastrophe` 1.8 | yes |
| Lazy canonicalization, against a test after every operation | 1.24 | `gemm` 1.37 | yes |
| Loads as memory operands | 1.05 | `gemm` 1.19 | yes |
| One register for a raw value and its canonical copy | 1.00 | | no |
| Dropping a comparison that its branch repeats | 0.99 | | no |
| One `vucomisd` for `frflags`, `flt`, `fsflags` | 0.99 | | no |

The last three are in the commit "Translate floating-point, atomic and CSR instructions". We expected most from the last, but the cache
leaves it only two instructions to save. Skipping the library code that never runs shortened a process's first job of 10^8 steps by 15%.

## Result

CPU time over native, whole jobs of 1 to 4 native seconds with warm-up and commitments, best of three alternating runs.

| Set | `gerdt-cc` | Stock compiler | Worst program |
|---|--:|--:|---|
| Five held-out models, never profiled | 1.33 | 1.35 | `tracers`, 2.25 |
| Six tuning models | 1.45 | 1.40 | `gemm`, 2.14 |

A series before the three removals gave 1.32 and 1.27, and 1.37 and 1.31, with `tracers` at 1.57; native times moved by up to a third between the two.
Single runs at higher load gave means from 0.92 to 1.57, and `gemm` up to 4.1: it executes about four times native's instructions, so it suffers most from a busy
sibling thread. The first two jobs of 10^8 steps in a process take about 0.09 s and 0.07 s, and later ones 0.02 s.

What remains is mostly the canonicalization of temporaries at joins. They are never read again, but an exit must have them exact.

The three held-out C models beside wasmtime 51, with fuel and canonical NaNs, built by clang 14. CPU time over native, best of three
alternating runs on the busy machine; all outputs were equal.

| Model | Gerdt | wasmtime, scalar | wasmtime, SIMD |
|---|--:|--:|--:|
| `groundwater` | 0.92 | 2.72 | 0.63 |
| `kriging` | 1.40 | 5.02 | 5.02 |
| `tracers` | 2.24 | 1.98 | 1.98 |
| Geometric mean | 1.42 | 3.00 | 1.84 |

So the further goal of twice wasmtime's best is missed: Gerdt is 1.3 times as fast. On a quiet 8-core machine the release build gave 1.22
over the five models, and 1.20 with the stock compiler, with `tracers` at 1.61. There clang's build of `stencil` for machine version 1
still ran at 0.63 of native speed.

## What the tests missed

The test of edge operands wrote `fcsr` before each instruction. That write is interpreted, and so were the next steps, with the
instruction under test. It now writes only the flags. Three planted bugs each fail it: a handler that keeps the flags of the
interrupted instruction, one that leaves the cache valid, and a slow path that drops the invalid flag.

## Integer programs

With glibc, the prefetcher found a loop in Oniguruma, and it ran 60 times slower. The prefetcher searches for its loops by stopping translated code after
64 steps. Resuming inside an inlined callee missed at its return, and each miss began a new search. Searches are now at least 2^16 steps
apart. The second job of 10^9 steps went from 7.2 s to 0.11 s, and QuickJS's from 2.0 s to 0.25 s.

clang's `stencil` is slower than gcc's because clang turns its branch-free maximum back into a branch. While the grid is dry, which is when the profile is taken,
under 1.5% of the executions go the rare way, so the translator keeps the branch; later it is unpredictable. Over 2 x 10^9 steps clang's build
takes 1.22 times gcc's time, and 1.05 when every such branch becomes a conditional move. We kept the threshold: one program under this noise
does not justify lengthening the dependency chains of predictable loops. After the warm-up, both compilers reach 0.94 times native speed on the six
held-out libraries. On the 14 tuning libraries gcc reaches 0.88 and clang 0.84.
