# The worker daemon

## Problem

2,000 workers must act only on verified state, cannot each download every block, and must survive a
crash in the middle of a game. A one-core worker may be twenty minutes into a job when 500 challengers
arrive.

## State: mirror the ledger, store nothing

| Option | Verdict |
|---|---|
| Follow blocks and keep a local journal of claims and moves | Not built. Traffic grows with all workers' activity, and the journal is a second store that can disagree with the ledger |
| Poll each of one's jobs | Not built. The worker would have to remember which jobs it has claimed |
| The ledger writes each worker's obligations into one key range | Chosen. One long poll, and a restart is the same code path as a start |

The planner is a pure function from that mirror to effects, so its rules are tested without a network.

## Moves against long executions

Thread priorities were rejected: a niced executor starves on any machine with other load, and its leases
expire. The pool pauses a run at the engine's cancellation check instead.

The first pool gave moves strict priority. Working out the storm benchmark showed the flaw before it
ran: an executor with 300 disputes would execute nothing for minutes, so its ordinary leases would
expire and pass to an equally busy executor. After each move a core now serves executions for a third
of that move's duration. The strict variant was not measured.

Moves are served as a circular scan by job and step, because a machine only runs forwards. Its gain over
arrival order was not measured on the cluster.

## Resending

The first version resent after 8 blocks and backed off to 32, which is 12.8 s in production. That was a
safety hole, found by reading it against the mempool's rules. A validator that has lost transactions
sets its `drained` bit again after 6 s, on the assumption that senders repeat themselves (T3), so a window
could have closed between two resends of a challenge. A challenge now goes to every validator at once
and every 2.5 s, by the clock. Everything else is resent only after both 6 blocks and 6 block intervals,
so a slow ledger does not make 2,000 workers multiply their traffic.

## Flood

`gerdt bench flood --validators 7 --censors 2`: one stencil job of 10^10 steps and a one-core defender.
One run each, on a shared 32-core machine at a load average of 200 to 330, so the wall times are upper
bounds. G was 240 s. Every sybil lost, with no wrong payout and no honest bond slashed.

| Strategy | Sybils | k | Resolution | Decided by | Executors' CPU |
|---|--:|--:|--:|---|--:|
| play | 500 | 16 | 80 s | 500 single steps | 45 s |
| play | 500 | 2 | 159 s | 500 single steps | 92 s |
| stall | 1 | 16 | 266 s | a segment replay | 17 s |
| stall | 500 | 16 | 273 s | a job replay | 40 s |
| stall | 500 | 2 | 285 s | a job replay | 22 s |
| silent | 500 | 16 | 264 s | a job replay | 16 s |

The first two rows are from a release build, the others from the optimized development profile. The CPU
column covers both executors and the ordinary jobs beside the flood.

500 stallers cost 1.03 times the time of one. The playing flood misses its target of 60 s on this machine.
With k = 2 the defender peaked at 1,213 MiB with a snapshot cache of 1,024 MiB.

The first staller derived its delay from the base part of G alone. On a long job it therefore finished its
games (104 s for one sybil, 142 s for 500), and the benchmark never reached a replay. The report now counts
eliminations by kind of evidence, which is how that showed.

## Footprint

An idle worker of a release build has 11.3 MiB resident, of which 1.5 MiB is private, and one thread. It had
two connections when sampled: the client also checks its home validator against another one every 10 s.

That figure hid what a worker keeps after its jobs. Resident MiB without a snapshot cache, after about 60 short jobs with 2 MB
results, one run each:

| Allocator setting | Before any job | Executor | Watcher |
|---|--:|--:|--:|
| mimalloc's default | 17 | 58 | 39 |
| Purge at every free | 15 | 24 | 24 |
| Trim every 3 s (kept, because a busy worker still reuses its buffers) | 15 | 24 | 24 |

The resend rules above were later [bounded further](attacked-night.md).
