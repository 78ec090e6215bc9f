# The catastrophe's benchmark, and preemption

## Problem

`bench night` has one owner, no preemption, and a floor that counts the hostile executors' cores. It also compared only the number of
payments with local execution, not their amounts. None of the catastrophe's targets could be measured with it.

## The floor

| Floor | A calm night of 100 CPU-s on 8 + 8 honest and 4 hostile cores | Verdict |
|---|--:|---|
| Twice the work over all workers' cores | 10.0 s | Rejected: hoarders lower it, and no schedule can reach it |
| The work over the slower pool's honest cores | 12.5 s | Not enough: it ignores arrivals and lost machines |
| The same on the cores that are alive in each second, from each arrival on, and at least the longest job | 12.5 s; 15.0 s if a quarter is lost after 5 s | Chosen |

The faults follow from the seed and the manifest alone. So each machine of a large network kills its own nodes, and the benchmark knows
every second's live cores without hearing from them.

**Wrong guess: CPU time does not depend on the number of threads.** The first version executed the jobs locally on all 32 cores. Two nights of 12,000 jobs on
12 + 12 cores then ended at 0.88 and 0.83 times their floor, which is impossible. The work is now measured on as many threads as the honest workers have.
Three nights of 4,000 jobs then took 1.19, 1.20 and 1.34 times the floor, with 0.23 to 0.29 CPU-s per job instead of 0.32 to 0.35.

## The full size in virtual time

Two such nights in one process ran out of 16 GB. Each job's trace has 512 checkpoints, or 16 KB, and stayed in the live state for a day: 6.6 GB for
400,000 jobs. An unchallenged trace is now [deleted at its settlement](tiny-job-cost.md). The first estimate was 38 GB, because it took the size of the
allocation that failed for that of a trace. After the change both nights ran within 24 GB, at 1.031 and 1.033 times their floors.

## Preemption

A twentieth of the catastrophe in virtual time: 20,000 jobs of 20 minutes on 50 machines of 40 cores. Every half hour a tenth of the honest
machines is killed for two minutes. The floor already excludes those two minutes.

| A killed worker | Over the floor | With a quarter of the workers lost after three hours |
|---|--:|--:|
| starts its jobs again (a78328e5) | 1.083 | 1.125 |
| resumes from a save that is at most two minutes old | 1.029 | 1.030 |

The guess was a gain of 0.033: a tenth of the cores loses ten minutes of every thirty. It was 0.054 and 0.095. A job that starts again also
outlasts its lease, so a second worker runs it too, and the late lease halves its account's allowance. A verifier's watchers share one account.

### What is saved

| Option | Cost for 1,000 MiB of written memory | Verdict |
|---|---|---|
| The exported state that replays already use, streamed to a file | 0.7 s to save and 2.2 s to restore, as measured at 8dea540; 2 MiB of buffers | Chosen: 0.6% of two minutes, and no new format |
| A snapshot in memory, written in the background | A second 1,000 MiB per thread | Rejected, not built |
| Only the pages that changed | Up to the same, and a chain of files | Rejected, not built: a flood model rewrites its grid in every time step |

- The state is checked against the last checkpoint, and the checkpoints against a digest that covers the job's initial state. So no sync is
  needed, and a file of another job or chain cannot produce a claim.
- The next save waits for 100 times the last one's duration. A slow disk then lengthens the interval instead of slowing the job.
- Loading reads the whole file. One file is loaded at a time, or 40 restarted jobs would need twice the machine's memory.
- A resumed run has no snapshots before its save, so a dispute about that part executes it again, as after any restart.
