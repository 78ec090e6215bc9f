# Measuring the rate that a batch declares

## Problem

Leases, fees and the earliest close of a window follow the declared time, `run_steps` over the declared rate. Too high a rate
makes honest executors late. Too low a rate lengthens every window. The measurement is also on the night's critical path.

## Options

| Option | Why not |
|---|---|
| Run whole jobs | 20 minutes before a night starts |
| A fixed number of steps | Programs run at 5 x 10^6 to 7 x 10^9 steps/s, so it is either too slow or too short |
| One run per job | It includes the translation, which a worker pays once per batch |
| Steps over time, for every job | A 700-step job that takes 0.2 ms has a "rate" of 3.5 x 10^6. With a `step_limit` of 5 x 10^8 it would be declared for 140 s |

Chosen: run up to 4 jobs, the longest included, under step limits that grow up to 16-fold, at least three times, and time the last
run in thread CPU time. That run lasts 0.5% of the job's time at the default rate, between 0.15 and 2 s. Rates are averaged by
declared steps. A job that has ended is declared for at most 16 times its measured time, or at the default rate, which removes
the last row's problem: that job is now declared for 1 s, as before.

## Measured

Declared rate in 10^9 steps/s, with the wall time of the whole `batch submit --dry-run` for one job. Single runs of the
optimized development build, on a 32-core machine that was running other builds.

| Steps | `stencil` | `montecarlo` | `scatter` |
|--:|--:|--:|--:|
| 10^6 | 0.33 (0.14 s) | 0.49 (0.07 s) | 0.41 (0.10 s) |
| 10^8 | 2.58 (0.22 s) | 2.04 (0.19 s) | 1.19 (0.43 s) |
| 10^10 | 6.51 (0.52 s) | 2.51 (0.34 s) | 1.70 (0.43 s) |
| 5 x 10^12 | 5.82 (3.36 s) | 2.62 (2.12 s) | 2.33 (2.30 s) |

Short jobs are slower per step because of page faults and the hash of their 2 MB result, which a worker pays too.

The sample sees only a job's start, on the submitter's machine. The 10% margin does not cover a slower phase or a slower worker;
the lease's own slack does, up to 1.25 times before it is late and 5 times before a penalty.

## The verifier's funds

A verifier needs one bond to verify at all. With less than the sum of the bonds it falls behind the schedule, so its claims
arrive after their windows and each bond returns within a few blocks. Requiring the sum would refuse nights that settle, so a
batch is refused only if the funds miss the largest bond, or cannot cycle through all bonds, at 4 blocks a cycle, before the
verification deadline. The 4 blocks are an estimate, not a measurement.
