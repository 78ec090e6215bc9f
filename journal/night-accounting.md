# Where the catastrophe's seconds go

## Problem

On 32 cores the catastrophe took 1.19 to 1.34 times its floor, and its watchers trailed the executors by 8 to 16 s. With 100 validators, watchers were
68 to 87% busy while 10,000 claimed jobs waited for them. Nobody had measured why.

## Method

A patched worker logged the start, end and thread CPU time of each execution and move. The benchmark is that of
[benchmarks.md](../docs/reference/benchmarks.md#the-catastrophe), with seed 8102, on an otherwise idle virtual machine.

**The floor is noisier than the night.** The same 4,000 jobs took 931 to 1,263 CPU-s locally and 872 to 1,298 on the watchers, minutes apart, because the host
shares its memory bandwidth. One night ended at 0.88 times its floor. So the last row below divides by the floor of the watchers' own executions.

## The account

The watchers are the slower pool. Each cell is their seconds, divided by their 12 cores. Each column is one night.

| | Fixed step | Fixed step, untrusted claims first | The same, half the window | Proportional step, untrusted first | The same again |
|---|--:|--:|--:|--:|--:|
| Until the first execution | 2.0 | 2.5 | 2.5 | 2.2 | 1.9 |
| One execution of every job | 108.2 | 77.8 | 72.7 | 78.4 | 96.8 |
| Moves of disputes | 8.0 | 4.5 | 4.9 | 4.9 | 6.6 |
| Second and cancelled executions | 3.1 | 0.6 | 0.2 | 0.1 | 0.8 |
| Preempted, with the lost run and the restart | 5.2 | 3.3 | 3.9 | 3.4 | 4.9 |
| **Idle without a lease** | 6.4 | 4.0 | 9.0 | 2.4 | 2.0 |
| From a watcher's mean end to the last file | 4.2 | 3.2 | 3.4 | 2.6 | 4.6 |
| The night | 142.8 | 95.7 | 96.4 | 94.1 | 117.5 |
| Over the executions and the scheduled outages | 1.27 | 1.19 | 1.28 | 1.16 | 1.17 |

In the first night the machine's CPUs waited 297 s for their host, and its column lacks 6 s. The floor allows for about 3 s of the preemptions.

**Wrong guess: the core queue.** 27 jobs never wait for 32 cores. Watchers trail because the executors have the slow one and the liar as two further
cores, and because every dispute is with a watcher. That is useful: the hoarder's last leases become late, and all windows close, while the checks still run.

## Idle cores

A lease that waited for under 5 s added its declared time to the worker's prefetch window, and any other subtracted it. A full window is also about 5 s.
So after a slight excess the whole backlog subtracted itself, and the window doubled again from 250 ms, once per round trip.

| Option | Result |
|---|---|
| Half the window, for the sake of small owners | Idle time rose from 4.0 to 9.0 s. The six smallest owners waited 10 to 16 s instead of 9 to 21 |
| **A step in proportion to the error (chosen)** | After the first 40 s, 0 to 3 core-seconds of every 120 are idle instead of 2 to 8. The virtual night stays at 1.029 and 1.034 |
| Count the elapsed part of a running job | Not built. A one-core worker still idles for a round trip after each job that exceeds its window: 1.8 s, all in the first 20 s. It needs ranks that change with the height |

The window is now summed over a worker's cores, because a step per core would round to a millisecond or to nothing on 64 of them.

## Checking untrusted claims first

A lie among the last checks adds a dispute and a window, about 4 s. Moving the jobs that an untrusted account has claimed to the front of the watchers' queue
gave ends of 2.6 to 4.6 s, against 4.2 s in the one night without it. It raised a claim's cost from under 71 µs to 100, and with it the blocks that 400,000 jobs
need. We dropped it.

That was probably the larger of the two gains. Three nights with seed 9407, the proportional step and no such order took 1.25, 1.21 and 1.23 times their floors, where
the profiled night with both took 1.18. Their longest windows after a check or dispute were 4 to 10 s. It [returned](checking-order.md) with the move charged only to the claims that make it.

## What is left

| Seconds of 94 | Cause |
|--:|---|
| 4.9 | Disputes. Most jobs have one segment, so the first move executes the whole job again: 0.4 s per dispute beside 0.24 s per job |
| 2.2 | Four transactions in sequence: programs, batch, event and jobs |
| 2.6 | The last claim, and the export's 1.8 s |
| 2.4 | The round trips after long jobs |

The target of 1.06 allows 5 s, which the start and the end use up alone. None of the four grows with the length of the jobs.

A small owner's 12 s are 1.8 for its submission, 5 behind the workers' prefetched leases, 1 for its claims, 3 for its window and 1.2 for its export.
Letting its leases overtake those that a worker holds was not built: 20-minute jobs are never prefetched.

## Tiny jobs and wide workers

One executor and one watcher of 14 threads each were 95% busy from their first job to their last. With 12 threads and 60,000 tiny jobs they were 42% busy:
768 slots allow 710 jobs a second when each is occupied for a second. The default is now 512 slots per thread.

A worker of 64 threads on a busy machine then sent no claim for 27 s, and its poll timed out. By the code, a pool thread exited when it found no work, so the daemon created one
per job, each behind the lock on the address space, and no queue ever formed. Threads now wait for a second.

| One run each | Before | With the slots, waiting threads and the engine's reuse of memory |
|---|--:|--:|
| 60,000 tiny jobs, 12 threads per pool, idle machine | 93 s, 7.3 ms of CPU per job | 37 s, 5.7 ms |
| 3,000 jobs of 10^6 steps, 64 threads per pool on 32 cores | 46 s with the slots alone, in a debug build on a busy machine | 16 s likewise; 10.5 s in a release build on an idle one |

| CPU time of a tiny job, ms, on a busy machine | `stencil` | `scatter` | `montecarlo` |
|---|--:|--:|--:|
| One thread | 1.2 | 3.0 | 0.5 |
| Eight threads | 2.5 | 5.7 | 0.8 |
| One thread, without huge pages | 3.4 | 9.0 | 0.7 |

Zeroing huge pages is 21% of that, hashing 25%, and the TLB shootdowns of `mprotect` and `munmap` 18% at four threads. The interpreter saves 23%, but would silently
replace the translator in every test with a small step limit. These figures precede the engine's reuse of a thread's memory.

## The backlog of results

A worker kept 256 results in files, and dropped every one whose upload task waited behind the ledger's 4,096. It executed the others again, so a backlog drained at the
speed of its jobs. One unlinked file with holes needs one descriptor for any number of results. It is bounded in bytes, because `TMPDIR` can be memory.
One thread's backlog of 10,000 tiny results took over 32 s to drain, and now takes 5 s. A restarted worker still executes the jobs of its unstored results again.

An uploading worker of 64 threads had at most three connections to a validator, so 1,000 machines with both roles need up to 6,000 of its 6,144 established ones.
