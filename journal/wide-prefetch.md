# Leases that wide workers prefetch

## Problem

With 100 validators, executors of eight threads were 67 to 94% busy while the catastrophe's longest jobs ran. A core waits about 3.5 s there from a job's end to
the lease that replaces it, so its worker must already hold that lease. The ledger granted one while the backlog per core, running jobs included, was at most
5 s. That covers the round trip only for jobs of up to 1.5 s, and a third of the catastrophe's time is in longer ones.

The virtual nights had hidden it: their workers had one thread or jobs of 20 minutes, and their round trip was 1 s.

## Options

The real ledger in virtual time: 16,000 jobs of 0.1 to 10 s, Pareto of index 1, on two executors and two watchers of eight cores and 512 slots per core, without faults.
Each cell is the night over its floor of 460 s. The simulation is deterministic, and has one seed.

| Round trip | 3.5 s | | | 1.25 s | | |
|---|--:|--:|--:|--:|--:|--:|
| A job's time over its declared time | 0.9 | 1.5 | 2 | 0.9 | 1.5 | 2 |
| The backlog per core | 1.184 | 1.205 | 1.303 | 1.048 | 1.025 | 1.036 |
| The expected wait alone | 1.029 | 1.157 | 1.230 | 1.014 | 1.018 | 1.027 |
| The tolerance alone | 1.184 | 1.060 | 1.044 | 1.048 | 1.024 | 1.017 |
| **Both (chosen)** | 1.027 | 1.016 | 1.030 | 1.014 | 1.012 | 1.015 |

- **The expected wait.** Behind n leases on c cores, a further one starts when n - c + 1 have ended. So the window now bounds that share of the backlog per core. One core is unchanged.
  Deadlines still cover the whole backlog, because the jobs may all end together.
- **The tolerance.** The window shrinks when leases wait, and any time beyond the declared one counted as waiting. So a long job on a busy machine closed it, just when it
  was needed. A job now counts as running for twice its declared time. A factor of 1.25 recovered about half as much.
- **A limit of 16 windows** on the backlog per core. Without it a machine of 128 cores would prefetch behind jobs of 20 minutes, to save 0.3%, and could hold a night's last job for that long.
- Counting each job's elapsed time was not built: ranks would change with the height.

**Wrong guess.** The first runs stayed at 1.12 with both changes. The simulated executors had 16 slots per core, which jobs of 0.1 s exhaust; real ones have 512.

## Cost

The virtual nights of 20-minute jobs are unchanged, and those on shared cores are equal or up to 1% shorter. A small owner now also waits for up to one window behind
jobs of several seconds, where it used to find idle cores. That was not measured.
