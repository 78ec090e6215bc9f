# Where an ordinary job waits in a storm

## Problem

Beside 5,000 played disputes, with 100 validators and 33 censors, ordinary jobs were final 4.9 s later at p99 than the calm median, at 470154bc. The target is 2 s.
On slower machines 87fbdf02 had taken 6.9 s. One run each:

| Seconds: median, p99 | Calm | Silent storm | Played storm |
|---|--:|--:|--:|
| Until the job is on the ledger | 0.87, 1.31 | 1.10, 3.10 | 1.31, 3.71 |
| From the executor's claim to the verifier's | 0.78, 1.06 | 1.01, 2.05 | 1.02, 2.33 |
| Until it is final | 5.49, 6.65 | 6.20, 8.63 | 7.20, 10.34 |

**The limit** is the calm p99, 1.2 s above its median: a job needs three inclusions in series, and a third of the leaders censor.

| Guess | Observation |
|---|---|
| Full lanes | Wrong. Only the `claim` lane was not drained, in two blocks of the benchmark's own 5,000 verifications |
| Relays saturate the validators | Wrong. They were 25 to 30% idle. The API rose from 8 to 16% of their cores |
| Busy workers | Their machines were 96% busy for 10 s. This run had no figure for that phase |
| Slow blocks | Right. The slowest 18 blocks, which is one job, took 6.9 s instead of 4.6 |
| Nobody had guessed it | The admission's p99 was as bad in the silent storm, whose blocks took 0.27 s |

## The primary validator

A client sent a write again after five blocks, and then replaced its primary validator at random. With a third of the leaders censoring, some of many concurrent
writes are always that late. So the client kept drawing, a third of its draws censored, and each of those cost every write of the next 3 s a resend. We infer this from the code and
the silent storm's figure; the client's log does not show it.

| Option | Decision |
|---|---|
| Send all small writes to three validators, instead of four at a time | Not built: it adds about half to the admissions of a busy client, and a censoring primary still fails one write in nine |
| Any write that succeeds at once keeps the primary | Not built: a Byzantine one would deliver a write every 3 s and delay all others |
| The same while most first attempts succeed, over at most 256 | Kept. A Byzantine primary can delay under half of the writes by one resend |

## Large blocks

| The block's size, KB | Up to 170 | 260 | 400 | 520 | 700 | 1,050 |
|---|--:|--:|--:|--:|--:|--:|
| Its interval, s | 0.26 | 0.31 | 0.35 | 0.36 | 0.38 | 0.52 |
| The next header holds back its root | 0 | 20% | 33% | 100% | 100% | 100% |

The 5,000 refutations are 8.5 MB, and arrived at about 450 a second. A fixed limit of the reserved 256 KiB passes 340 a second, and [was rejected](game-bursts.md#ordinary-jobs-beside-a-storm)
because a larger storm would outlast G. Commit 2cb7d050 gave the lane the larger of that and an eighth of its backlog, so that any rate passes with a delay of about eight honest blocks.

**That failed, and is reverted.** No block of refutations exceeded 590 KB, but 32 blocks at the storm's peak took 11.3 s, exactly as before. The slowest 18 took 6.5 s instead of 6.9.
Refutations queued for 17 s, the median dispute took 13.7 s instead of 11.5, and some outlasted G and were replayed. A lane that is not drained also raises the fee of later challenges (B3).
We had taken the size for the cause, but blocks of 300 KB took 0.3 to 0.5 s too. We did not find out why. The leaders' admission of the backlog is one suspect, and
the second run's blocks also held acknowledgements of results, which the first run's had not.

One part stays. A resent refutation used to shuffle the three targets of its worker's claims, one time in 30 to three censors. It no longer does.

## Busy workers

Moves leave a worker's jobs 0.1 s after every 0.3 s, and a slice that no job used was lost. With ten workers per core, a slice is 10 ms of CPU time, so a job of 10^6 steps can need several.
Jobs now save up to 0.5 s, and get it at once. Moves keep three quarters of the time. A worker that always has jobs saves nothing, and behaves as before.

## Result

One run of faa0180e, on machines that were 8% slower. It has all three changes, and others to consensus, connections and uploads, so only the phases tell them apart.

| Seconds: median, p99 | Calm | Played storm | The same at 470154bc |
|---|--:|--:|--:|
| Until the job is on the ledger | 0.99, 2.07 | 1.34, 2.44 | 1.31, 3.71 |
| From the lease to the executor's claim | 0.79, 2.81 | 1.62, 2.80 | Not measured |
| From the verifier's claim until it is final | 2.76, 3.31 | 3.11, 4.51 | Not measured |
| Delay over the calm median | 0, 1.79 | 1.94, 3.68 | 1.71, 4.85 |

In the silent storm the admission's p99 fell from 3.1 to 2.1 s, and the whole delay's stayed at 2.9 s.

**The target of 2 s is missed.** The gain is the admission's. Three things stand in the way:

- Without any attack, the p99 is already 1.2 to 1.8 s above the median. Runs of censoring leaders cause that, and probably the one executor in 30 whose first claim reaches only censors and waits eight blocks.
- A job needs about 20 blocks, and they take 0.31 s on average instead of 0.26, and 0.35 s at the peak. That is 1 to 1.8 s, although validators are over a third idle.
- Executing takes 0.8 s longer at the median, with ten workers per busy core. We do not know what the saved slices gain.

## Later runs

The same machines as faa0180e's, in this order. Every outcome was right.

| Commit | The dispute lane | The storm, s | An ordinary job's delay: median, p99, s | A claim's inclusion at p99, s |
|---|---|--:|--:|--:|
| faa0180e, as above | Paced | 23.8 | 1.9, 3.7 | 2.3 |
| 2164ef0b | Not paced | 19.6 | 2.6, 7.9 | 4.9 |
| faa0180e | Paced | 23.2 | 1.8, 4.7 | 2.6 |
| 2164ef0b | Not paced | 19.2 | 2.2, 8.4 | 6.0 |
| 351d312d with ed0937fa reverted | Paced | 19.9 | 2.0, 5.0 | 2.3 |
| The same | Paced | 20.0 | 2.9, 8.2 | 2.5 |

**The delay is now worse than the 4.85 s of 470154bc**, which is one run on other machines. Pacing halves the slowest claims' wait for a block in all four of its runs, and by itself costs the storm under a second.
So it was probably reverted too early. But one of those runs still had a delay of 8.2 s, in a phase that we did not record, and 400 jobs give a p99 of four samples. We have not restored it.

## Not built

Polling the nine slower relays only once a second would save about a quarter of the relays' requests, or 3% of a validator, by arithmetic. A hostile relay could then add a second to every other round.
