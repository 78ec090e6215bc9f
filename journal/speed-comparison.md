# The speed changes of release 0.7.0 on one machine

## Problem

The speed changes between 470154bc and 43d22ac1 were mostly timed one at a time, on a busy machine. The published single-machine figures were still those of release 0.6.0 (458ac0ea).

## Method

One 32-core AMD EPYC virtual machine ran nothing else. The commands are those of [the benchmarks](../docs/reference/benchmarks.md), with new seeds. Every run is listed, and none had a wrong answer.

**Only the attacked night alternated the two commits.** The rest ran on 43d22ac1 alone, and is compared with 458ac0ea's figures from other machines. A small difference there shows nothing.

## The attacked night

Seeds 8231, 8232 and 8233. No job was stuck, no result unstored, and no honest bond slashed.

| | 470154bc | 43d22ac1 |
|---|---|---|
| Until the payment file, s | 59.2, 35.1, 50.5 | 37.1, **36.5**, 32.2 |
| The floor, s | 31.0, 26.8, 24.2 | 30.5, 27.4, 23.6 |
| Over the floor; the target is 1.5 | 1.90, 1.30, 2.08 | 1.21, **1.32**, 1.36 |
| Disputes | 69, 56, 48 | 64, 101, 49 |
| The longest dispute, s | 25.1, 13.0, 25.1 | 4.5, 8.8, 7.3 |
| Until every result is stored, s | 40.2, 37.7, 28.3 | 33.4, 34.7, 27.7 |
| The submission, s | 2.5, 2.5, 2.7 | 2.4, 3.0, 3.0 |
| The validators' CPU seconds | 88, 68, 78 | 68, 72, 60 |
| The executors' | 317, 287, 267 | 323, 310, 257 |
| The watchers' | 321, 298, 255 | 311, 328, 260 |
| The largest validator's peak, MiB | 121, 104, 105 | 112, 117, 107 |

**The gain is in the tail.** The old commit's two slow runs each had a dispute of 25 s, which is the time of [a game that expires](night-tail.md). The second seed had none,
and there the new commit was 1.4 s slower, with nearly twice the disputes. So the median of 37 s against 50 lies within the old range: the bad nights are gone from these runs, and a good night is no faster.
The changes were not timed apart here.

## Jobs without compute

400,000 jobs. Each job's status, payout, step count and result root equalled `batch run-local`'s, and the file had exactly the 320,201 expected amounts.

| | 458ac0ea, seed 9411 | 43d22ac1, seed 8241 | Target |
|---|---|---|--:|
| `batch submit` and `batch wait`, s | 55, 49, 51 | 47.7, 47.8, 48.0 | |
| A validator's CPU time per job, µs | 101 to 147 | 95 to 131 | 25, missed |
| The export, s | 8.7, 8.2, 8.6 | 7.4, 6.9, 6.9 | 5, missed |
| A validator's peak, MiB | 584 | 604, 590, 609 | 1,024 |

The submission took 25 to 27 s of that. We did not profile these runs. [The cost of a job](tiny-job-cost.md) and [of an export](export-speed.md) say what stands in the way.

## Commands

The old table is from a shared machine at load averages of 4 to 14, and the new one from loads of up to 16. The command and Python agreed on every total.
These are the figures above 0.05 s that differ by over 1.5 times, other than `status`, which waits for a block.

| Seconds | Jobs | 458ac0ea | 43d22ac1 |
|---|--:|--:|--:|
| **`payment statement`** | 40,000 | 0.25 | **0.49** |
| **`batch wait`, settled, in Python** | 40,000 | 0.05 | **0.08** |
| `batch submit`, repeated | 40 | 0.12 | 0.06 |
| The same | 400,000 | 7.2 | 4.5 |
| `batch run-local` | 400,000 | 40 | 20 |
| `batch report` in Python | 400,000 | 7.8 | 4.6 |
| `payment list` in Python | 400,000 | 10 | 6.2 |
| `payment statement` in Python | 400,000 | 6.6 | 2.5 |
| The dashboard's search | 400,000 | 0.07 | 0.04 |

`payment statement` is slower by one block of 250 ms, and at 400,000 jobs takes 3.4 s instead of 2.7. We did not find out why. Most other payment and evidence commands take a tenth to a third longer
at 400,000 jobs than in the old table, in one run each. `batch wait` still takes about 180 s there on the default devnet's few worker threads.

## Virtual time

One run each. The nights are as before, within 0.01 of their ratios: 1.029 calm, 1.112 attacked, 1.232 with extensions and 3.333 without a cap.
The last two now ran at full size, and give 1.233 and 3.321 at a twentieth. The catastrophe takes 1.031 times its floor, and 1.033 with a lost region.

## Not repeated

The catastrophe on one machine, floods, storms, rejoins and the year of history keep their earlier figures.
