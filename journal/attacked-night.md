# Why the attacked night collapsed

## Problem

With 100 validators, of which 33 censored, the attacked night took 554 s against a floor of 63 s. Its 4,155 disputes took 299 s
at the median, against 41 s on an idle ledger. Every figure here is from a single run unless it says otherwise.

## The attack itself is cheap

We ran a sixth of the night: 6,667 jobs, 333 executors and 64 watchers on 64 cores, and 16 two-core validators with 5 censors in
two sites 100 ms apart. Each worker and each validator's shard storage has its full-scale load, and the ledger a sixth.

| Binary | Night | Floor | Disputes: p50, worst | Mean block |
|---|--:|--:|--:|--:|
| 0.1.0 | 122 s | 65 s | 16, 39 s | 0.27 s |
| 0747abc, with the changes below | 132 s | 62 s | 16, 49 s | 0.27 s |

So 0.1.0 meets the target while the ledger has room, and the changes gain nothing there. The 10 s that they lost are within the
tail: the last seven jobs of that run took 13 s. The collapse was congestion that fed itself.

## Feedback loops

We found these by reading the code for work that grows when blocks are late.

| When the ledger slowed | Now |
|---|---|
| A resend went to 10 validators, the next to all 100, and the first was timed from a height up to 4 s old | Always 10, timed from an estimate of the current height. A move then waits 48 blocks |
| Every challenge went to all validators every 2.5 s | A verifier tries three first, because the window waits for it |
| Each finished move had its own request, however many were unanswered (fixed after 5f4af03) | At most four sends at a time |
| A worker with a late transaction read its rows twice a second | Only when a resend can be due |
| A watcher's 16 slots held under 2 s of short jobs, less than a round trip | 128 slots. `prefetch_steps` still bounds the backlog |
| Games outlasted G, and each added 34 to 67 executions and attestations | In a backlog, the replay of a moving game waits up to 2G |
| Each supplier polled 16 busy validators five times a second | The delay triples with each reply |

At full scale (5f4af03) the attacked night then took 161 s against a floor of 71 s, with disputes of 52 s at the median. That
commit also has cheaper block execution, fixed targets for claims and moves, and a new upload deadline. We did not time these
changes apart, because only the full scale shows the collapse.

## Workers' CPU

In the small night all worker cores were busy for 88 s, 1.4 times the floor. On one machine 92% of a watcher's samples were guest
code, so the excess is repeated execution and cache contention, not hashing or proofs.

A game cost each player several runs of a typical job, because every round started again at its segment. A seek now leaves a
snapshot if it ran three steps per byte. CPU milliseconds per game, three alternating runs on a busy machine:

| Job | One run | Game before | Game after |
|---|--:|--:|--:|
| Scatter, 2 x 10^8 steps | 132-207 | 521, 879, 759 | 440, 441, 517 |
| Scatter, 10^9 steps | 721-1,224 | 1,209, 1,362, 1,589 | 982, 1,018, 894 |
| Stencil, 2 x 10^8 steps | 21-32 | 83, 100, 102 | 70, 71, 97 |
| Monte Carlo, 2 x 10^8 steps | 55-64 | 63, 64, 59 | 57, 68, 59 |

Floods cost the same: 15.6 s before and 14.9 s after for 500 sybils on stencil, 70 s and 72 s for 100 on scatter.

A watcher also executed a hoarded job twice, the second time to upload its result. It now keeps each result until it sees an equal
leading trace. We expected this to matter for liars too, but test liars keep the honest result and upload it. Not timed apart.

## Rejected or not tried

- **Ending a proven liar's leases.** In the small night 85% of the jobs were claimed when 6% of the disputes had ended. A liar can
  also register again at once.
- **`SCHED_IDLE` for replays.** Niceness 15 already leaves them 3% of a contended core, and they take locks that other threads need.
- **Moving on uncertified state.** A game is 15 moves, and each waits two to five blocks for a certificate. The ledger refuses a
  wrong move, so a worker could safely act on a hint. It needs a second, unverified input to the planner, and is the largest
  remaining gain for disputes.

## What remains

The night ends with two tails. The longest job has the longest window, which opens again after its dispute. And a hoarder
registers again after each expiry, so it takes some of the last jobs: at full scale 116 of them waited until 127 s.
