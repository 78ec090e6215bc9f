# Real models on the warm engine

## Problem

EPA SWMM, LISFLOOD-FP and SFINCS took 1.26 to 1.79 times the CPU time of `gcc -O2`, and one solver 2.87 times, because its [misses](engine-patches.md) never ended. The target is 1.1.

## Method

The machine was a shared AMD EPYC (Zen 4) at load averages of 40 to 190, without performance counters. Consecutive runs of one binary differed by 30%.
So all variants of a comparison ran **at the same time on one pinned processor**, where they share every disturbance. Identical variants then agreed within 2%,
except that a late retranslation added up to 17% to some runs. Instruction shares weight the disassembly by the profile.

## Roofline

The hot loops wait for chains of divisions, roots and `pow`, as the native ones do. So the limit is 1.0 plus the commitments, if the processor overlaps as many iterations.

| Share of the host's instructions, before | SWMM | LISFLOOD-FP | SFINCS |
|---|--:|--:|--:|
| Tests for a NaN, and vector copies, most of which serve them | 13% | 7 to 11% | 10% |
| Floating-point loads and stores of the frame | 10% | 5% | 6% |
| Integer ones | 2% | 5 to 7% | 5% |
| Boxing of singles | 0 | 0 | 3% |
| Step counting | 1% | 2 to 3% | 1% |

Memory checks cost no instruction, and the runtime's system calls 0.1% of the time or less.

## NaNs

x86 passes on a NaN's bits where RISC-V makes them canonical. Each observable result had a copy, a test and a branch.

| Option | Why not |
|---|---|
| Give machine version 4 the NaNs of x86 | A job would differ from the same binary on Linux |
| Fail a job on arithmetic with a quiet NaN | The host reports none, so the tests would stay |
| Test loads | There are more loads than ends of chains |
| **Assume numbers, and fault otherwise** | Chosen |

A model that has not declared NaNs already faults on the host's invalid flag, at no cost. Arithmetic passes a NaN on, and `vcomisd` raises that flag for one. So only a result that
feeds neither arithmetic nor a comparison needs a check. That is one instruction for two results, without a branch. If the interpreter then finds no trap, the program returns to the old code for good.

The proof lets each result stand for the guest's, and keeps it in a set until a later instruction consumes it. The set must be empty at every contract. The host may compare more than the guest, because a
needless fault costs only time. With a check omitted on purpose, the proof rejected the code. With the proof's rule removed too, `a_late_quiet_nan_in_arithmetic_agrees` found a wrong state.

A model with `--handles-nans` could start in the same way. We did not build that: the two such programs that we met divide zero clocks at their end, which would switch it off once that code is hot.

## Stores

We expected instruction counts to decide. But an unsound build without dead temporaries gained at most 5%, while removing stores that were under 2% of the instructions gained LISFLOOD-FP 9%.
One cell's flux had about 55 stores, and the store queue has 64 entries, which is our explanation; no counter could confirm it.

AVX-512 has 16 more vector registers. Allocating them gained nothing at first: a loop's first pass left values in their slots, and later passes voted for that. They need a bonus for each avoided store.

## Each change's own gain

Time with the change over time without it.

| Change | SWMM | LISFLOOD-FP | SFINCS | Kept |
|---|--:|--:|--:|---|
| Assuming numbers, timed together with the next two | 0.90 | 0.86 to 0.91 | 0.90 | yes |
| No write of unchanged flags, which gcc restores around each root's domain check | | | | yes |
| A snapshot skips unwritten memory in groups. With 512 MiB, that search had been 2 to 3% of the samples | | | | yes |
| The upper registers, with the old votes | 1.00 | 1.00 to 1.02 | 1.07 | |
| With the bonus | 1.00 to 1.02 | 0.85 to 1.00 | 0.99 | yes |
| And 28 guest registers in them at calls | 0.93 to 0.96 | 1.00 to 1.01 | | yes |
| `vminsd` for a selection, no guard in `fmin`, no repeated comparison before a branch | not timed alone | | | yes |
| Upper bound, unsound: temporaries dead at returns | 0.95 to 0.96 | 1.00 | 1.00 | no |
| Loops aligned to 64 bytes | 0.99 to 1.00 | 1.00 | 1.01 | no |
| A thirtieth of the inlining | 1.16 to 1.19 | 1.06 | 1.01 | no |
| Five times the inlining | 0.98 to 0.99 | 1.01 | | no: translation takes longer |
| Copies of up to 200 instructions | 1.00 | 0.99 to 1.03 | 1.02 | no |
| A higher cost for integer stores | 0.99 | 0.99 to 1.01 | 1.01 to 1.02 | no |
| Comparing dirty pages with the last snapshot before hashing them | | 1.00 | 0.99 by samples | no: both wait for memory |

Unmasked exceptions cost the native LISFLOOD-FP nothing.

| Option of `gerdt cc` | SWMM | LISFLOOD-FP | SFINCS |
|---|--:|--:|--:|
| Eleven integer registers fewer | 1.00 | 0.95 | 1.00 |
| Those, and no saved floating-point registers | 0.96 | 0.96 to 0.97 | 1.01 |
| `-fmove-loop-invariants` | 1.00 | 0.95 to 0.99 | 1.01 |
| `-msmall-data-limit=0` | 1.06 | 0.94 to 0.99 | 1.03 |
| `-O3`, before the upper registers | 0.99 | 1.00 | 1.01 |
| `-flto`, likewise | 0.90 | spoiled by misses | 1.05 |

The defaults stay. One solver gained 5% from every option, so its baseline was probably unlucky, and `-flto` should help native code too.

## What remains

[The result](../docs/reference/benchmarks.md#engine) is 1.21, so the target is missed. Commitments take 3% of SWMM, 6% of LISFLOOD-FP and 8% of SFINCS at the shortest stride.
Finer write tracking would split huge pages, and a job of 20 minutes has a stride about 25 times as long. The rest is the guest's code: it has no indexed addresses, saves up to 25 registers per call where
x86-64 saves six, and its 31 integer registers share 13.

## Tests

The floating-point and corruption tests passed 1,500 new seeds each. `random_programs_with_checked_arithmetic_agree` stopped at seed 1918, with equal states but a rejected translation:
a division with a predicted divisor, one of whose bits was known to be set. The proof concluded that the host's instruction cannot fault, but still expected the guest's to.
Both sides now use the known bits. We had first blamed a jump that was computed from the same register.
