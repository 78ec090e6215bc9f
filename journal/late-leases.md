# The cores of late leases, and the search of a queue

## Problem

Owners shared a worker by the time of *finished* executions. A job that never finishes was charged its declared time, and kept its core until
its lease expired: after 47 s on a devnet at first, and after 50 minutes once six expiries had doubled that. Eight such jobs, declared as 1.25 s
each, took all of three one-core executors. Another owner's 20 jobs needed 185 s instead of 4.2 s.

No rule about *granting* leases can fix that. An owner that arrives later finds every core taken.

## Options

| Option | Verdict |
|---|---|
| End a late lease when another owner waits | Not built. 1,000 tiny jobs, for 20.00, would destroy 25 minutes of work on each of 1,000 cores of an owner whose jobs overrun, as often as the attacker likes |
| The same, only beyond the owner's share of the pool | Not built. A hoarder of the waiting owner's jobs raises that owner's count, and so protects the endless jobs |
| Workers report the time of running jobs, and a late lease competes by its lead | Not built. Beside 19 owners with backlogs a late lease has a 20th of its core, so an honest job that takes twice its declared time expires before it ends |
| Time-slice all owners' leases | Not built. Every lease would take up to twice as long, and be late |
| **Late leases lend half of their cores, and are paused meanwhile (chosen)** | No work is lost, leases on time keep their deadlines, and the rule reads one worker's row |

A worker with one core cannot lend half of it. It lends all of it, and its late lease then keeps it for the declared time of the job that borrowed it.

The second owner's share of one worker in the 600 blocks after its arrival, beside eight endless jobs. Each cell is the range over both roles,
1 and 4 cores, and jobs of 1 to 30 blocks (`endless_jobs.rs`).

| It arrives | Without loans | With | First execution |
|---|--:|--:|--:|
| With the endless jobs | | 45 to 68% | Within 22 blocks |
| 3,000 blocks later | Under 20% | 49 to 74% | In the next block |

**Wrong guess: the ledger's count of cores is enough.** At first the worker ran every lease that was on time before any late one. Prefetched
leases then filled all cores: the second owner had 85% of four, and three of four honest jobs that overran never finished. The worker now keeps
half of its late leases ahead of the others.

**Wrong guess: a late lease can end all prefetching.** It did so in the first version, and one endless job left the other 63 cores of a worker idle
between short jobs. The prefetch window now counts only the other cores and their leases.

On real processes, without a verifier, the 20 jobs above take 7.9 s alone, 19.5 s if they arrive with the endless jobs, and 7.3 s a minute later
(one run each, at a load average of 70).

A job that declares a day keeps its core for that day. Its owner pays the execution fee for it.

## A job behind many that an executor cannot fund

A search read the first 256 jobs of a queue in every fourth block. A cheap job behind 1,280 expensive ones waited 200 blocks, until those were
marked as unserved.

| Option | Verdict |
|---|---|
| A second index of each queue, by bond | Not built. It adds two writes to each job whose limit differs from its neighbours' |
| Move the jobs that a worker passes over behind the others | Not built. One executor with a small balance would undo "longest first" for all |
| **Read 16 jobs at the front, and 256 from where the previous block stopped (chosen)** | Under 15 blocks for that job. A tier's shares divide 1,024 such reads, but have at least 16 each |

The wait is at most a queue's length over 256 blocks for each lease, and only for an executor that cannot take any of the first 16 jobs.
