# The block pipeline, and the start and end of a night

## Problem

At 5175361, on the wide-area cluster, 40,000 jobs without compute took 42.9 s and the attacked night 119 s (floor 58 s). We had blamed
the cost of a job. But a sampled validator was idle for 54% of the first night, and its block log showed why:

| Observation | Cause |
|---|---|
| Full blocks came 0.55 s apart, although applying one took 0.15 s | A leader waited up to 250 ms for its parent's state, so execution and the round of votes were in series |
| Every block had 1,480 claims, with 11,000 waiting | A lane got 60% of the interval by a worst-case estimate, which was twice the real time |
| Workers idled for the first 6 s | About 25 reads in series from a random validator, 100 ms away for two clients in three. A censoring one cost a resend too |
| Workers starved from 60 s on | The short jobs come last, at over 2,000 a second, and the ledger managed 900 while results were uploaded |
| 99% of the jobs were final at 100 s, the last at 115 s | The last jobs went from one hoarder to the next. A late lease reset an executor's time of answer, but the rank divides that by 216,000 blocks, so on a young chain it changed nothing |

## Changes

| Change | Its own effect in the block logs |
|---|---|
| A leader waits 30 ms for its parent's state, and otherwise commits to its grandparent's | Blocks of 4,000 claims came as often as those of 1,480 had |
| Each lane has 40% of the interval, and they share the rest of 160% | The submission without compute fell from 29.8 to 13.4 s, together with the row above and [cheaper admission](job-cost.md) |
| A client's primary validator is the fastest of six; up to four small writes at a time start with three validators | The first jobs reached a block after 2.2 s instead of 4.4, and under censors after 3.9 s instead of 5.6 |
| An executor that was late or lost a claim ranks last among the idle, and its next leases are late 5 s sooner | The last first claim came 6 s after 99% of them, where it had come 21 s after |

The cluster is too costly for a run per change, so those effects are read from one run before and one after, which also had
[held results](result-transfer.md), fewer rows per job and a faster tree. The nights then took 23.8 and 94.7 s.

The last rule helps only against executors that keep their key and misbehave from the start, as the benchmark's do. One that behaves
until the last job still delays it by a whole late lease. For the same reason we did not ban a liar after its first lost dispute: that
would remove most of the benchmark's 4,000 disputes, and none of a real attacker's.

## Leaders are the slow validators

In the second run a third of the blocks were small. Their leaders had waited 250 ms in vain and then shed load, while the others were
half idle. A transaction goes to four leaders, so a validator admits four blocks' worth in the second before its turn. Three sampled
leaders took 400 to 850 ms for a block that the others applied in 150 to 200. A fifth of their threads' time was the first touch of fresh
memory, which is slow on these virtual machines.

A leader now waits 120 ms in all, fills its block when it is two blocks behind, and admits 256 transactions at a time, because a block
that executes meanwhile repeats the checks under the mempool's lock. These three were not measured apart.

Not built: dividing the pending claims among the next leaders, so that each admits one block's worth. With a third of the leaders
censoring, a claim that went to one would wait for its resend.

## Other options

| Option | Verdict |
|---|---|
| Keep short jobs in the file's order, to flatten the ledger's load | [Tried before](scheduling.md#order-within-a-share). It is unnecessary once the ledger takes 2,500 jobs a second |
| Give a failed executor none of a batch's last jobs | With a program slower than declared every executor has failed, and the last round would run on half of them at a time |
| Suspend it for twice as long each time | The same program would throttle every honest executor |
| Upload the program beside `CreateBatch` | Saves 0.75 s on a program's first night only |

## Second pass: what bounds 400,000 jobs without compute

At 470154bc, with 100 validators of two cores, the last job was final after 103 s. One validator's log has these 218 blocks in 91 s, and 11 failed views:

| Blocks | Count | Mean KB | Median ms to apply, hash and commit | Why they were no larger |
|---|--:|--:|---|---|
| The `general` lane was drained | 105 | 394 | 65, 18, 9 | The leader had no further jobs: [fee pacing](fee-pacing.md#protocol-7-the-largest-sender-does-not-count) |
| Full | 52 | 1,048 | 154, 46, 27 | 1 MiB |
| Jobs waited, above 600 KB | 35 | 838 | 156, 45, 24 | Probably the estimates of 400 ms |
| Jobs waited, below 600 KB | 26 | 212 | 38, 16, 8 | Probably shed load: 21 of them commit to a state three or more blocks back |

Seven in ten validators were over 30% idle, and twelve under 14%. The host took 30 to 45% of the time of six of those twelve. **Roofline:** the 131 MB are 125 full blocks, or 52 s at
0.42 s each. Without the envelopes of small transactions they would be 100 blocks, or 42 s.

**Wrong guess: execution was the limit.** A full block took a typical validator 230 ms of the 420 between two blocks.

| Change | Its own effect |
|---|---|
| The largest sender raises no fee | In the simulation, 1.4 to 1.5 times the necessary blocks become 1.0 to 1.2 |
| A leader counts the blocks that it has applied in memory, and those that the parent's header proves for a quorum | It used to count every unexecuted block once its two waits had ended, which is often three even on a healthy validator. Tested by counts, not timed alone |
| [Jobs that a batch has yet to add](tiny-job-cost.md#third-pass) count for leases in runs | Up to 255 fewer single leases, and so claim transactions, per block and pool. By calculation |
| Old final blocks are kept only as bytes | Validators peaked at 1.16 GiB, and fell to 0.5 over the next 100 empty blocks: the library keeps each leader's last block, which is several times larger when decoded |

A slow leader that no longer sheds falls further behind. Beyond 16 blocks it declines to propose, and its view is skipped without a timeout.

### Not built: applying a block beside its parent's hash

A block's commit, mempool upkeep and publication already run beside the next block's apply, on the delivery thread. Only apply and hash are in series, for 200 ms of a full block.
Overlapping them would save at most 46 ms of that, and every read would first have to look in the parent's changes.

- On a typical validator those 200 ms are not the limit, because a block takes 420.
- The validators that lag have no idle core on which to overlap: 1 to 14% of two cores.

It would pay with four or more cores and blocks under 200 ms.

### The result, and what stands in the way

A second cluster, 8% slower, ran faa0180e once. It has the first two changes, the cheaper apply, cheaper idle validators, and a client that sends no tiny job singly. It lacks the other two changes
and the damped window. The last job was final after 71 s instead of 103, and the file was written after 78 s instead of 120. **The target of 60 s is missed.**

| Blocks in 63 s, with no failed view | Count | Mean KB | Median ms to apply, hash and commit |
|---|--:|--:|---|
| Over 980 KB | 65 | 1,029 | 111, 32, 19 |
| Smaller, and transactions waited | 61 | 687 | 80, 25, 13 |
| Smaller, and all lanes were drained | 43 | 404 | 47, 14, 5 |

Validators were 42% idle. The leaders' logs show up to 2,800 waiting transactions of the `claim` lane behind blocks of the second row, so **the estimates are now the limit**:
they allow 400 ms, and such a block takes 120. With every block full, the 126 MB would take 45 s.

| Option | Verdict |
|---|---|
| A budget of 240% of the interval | Not built. It gains only under an interval of 250 ms: the production rules allow 640 ms, and a full block is estimated at about 600. It also lengthens an attacker's blocks by half |
| Lower estimates for all claims | Not built. Apply became only a sixth cheaper, and the estimates are for scattered rows, as in a catastrophe |
| Estimates for releases and late confirmations that follow the adjacency of their jobs, as those of claims do | The next step. Each is charged 20 to 50 µs per job wherever its rows are. It needs a calibration against the meter |

### On one machine

Four validators, 48 executors and 16 watchers settle 100,000 jobs with the `montecarlo` kernel, alternately, at load averages of about 80.

| | 0.6.0 | 470154bc | faa0180e |
|---|---|---|---|
| Submission, s | 10.7, 11.1, 11.9 | 15.1, 14.3, 14.0 | 8.7, 8.6, 10.9 |
| Until the payment file, s | 18.2, 18.7, 20.3 | 21.8, 20.8, 20.5 | 15.6, 14.7, 19.9 |
| A validator's CPU time per job, µs | 97 to 112 | 98 to 126 | 79 to 107 |
| Submitting 20,000 jobs of 4 KB, side by side, s | 24, 25, 24 | 31, 30, 31 | 24, 25 |
| Their fees | 412,335.27 | 1,004.92 | 1,004.92 |

So the fixes since 0.6.0 cost 30% of a submission's time, and no CPU time beyond the noise. Three of the nine nights were compared with the step counts of another build's kernel,
and so are unchecked. With 128 executors at load averages of 90 to 137, the remaining changes made no difference beyond the noise: 26.6, 22.5 and 24.7 s, against 20.5, 27.8 and 24.9
for faa0180e and 21.5, 27.6 and 26.3 for 470154bc. They concern 100 leaders, round trips and thousands of executors, which that network lacks.
