# Ranking a storm's replays by time

## Problem

With 100 validators of two cores and 33 censors, half of 5,000 silent disputes on jobs of up to 10^9 steps ended after 207 s at 470154bc, and the last
after 407 s. On slower machines, 87fbdf02 had taken 300 and 565 s. The median was 51 to 53% of the last in both, although short replays [went first](storm-order.md).

| An honest validator's two cores | Before the storm | During it |
|---|--:|--:|
| Replays | 0 | 30 to 39% |
| The validator's process | 17% | 22% |
| The machines' network tunnel, and other processes and kernel work | 24% | 30% |
| Taken by the host | 5% | 13% |

A replay took 101 ms. **The limit** is 2,537 replays on 0.68 cores, or 377 s, after 23 s for the challenges and G: 400 s. So the last dispute follows the cores that are left, and
only the order can move the median. The counters sum to 195,579 replays where 170,000 are needed, but they include censors and omit the validators that do not answer. The benchmark now reports how many do.

## The order

Two things made the old order weak. It counted steps, but a step of `scatter` costs three times one of `stencil`. And every supplied segment went first, although those
have a whole stride and a state to import.

A model has the 5,000 jobs of that run at 0.17, 0.42 and 0.5 ns per step, 67 validators whose speeds differ by 20% from their mean, 1.2 s until an attestation is visible, and the suppliers'
rounds. Its old order has the measured ratio of 53%.

| Order | Median, s | Last, s | Replay time over the minimum |
|---|--:|--:|--:|
| By steps, as before | 257 | 482 | 1.04 |
| By the logarithm of the steps | 253 | 486 | 1.05 |
| By the logarithm of the time, 4,096 requests per doubling | 210 | 490 | 1.06 |
| **And a state is accepted only 4,096 requests before its turn (kept)** | 193 | 490 | 1.06 |
| Only at its turn | 188 | 504 | 1.09 |
| 2,048 requests per doubling, and a lead of 1,024 | 224 | 489 | 1.06 |
| 8,192 per doubling | 178 | 506 | 1.10 |
| The kept order with half of the backups' delays, and a lead of 2,048 | 184 | 511 | 1.11 |
| With twice those delays | 218 | 481 | 1.04 |

- A delay in proportion to the time would depend on the machine that has measured the rates, and on whether a batch declares any. A logarithm depends only on ratios.
- The rates and `expected_steps` are the owner's own statements. That is safe, because a rank orders only that owner's replays, and classes still follow the enforced limits.
- The bound on the requests that can pass a replay grows from 8,192 to 32,768.
- With the production rules, suppliers' rounds are 21 to 166 s apart instead of 4 to 30. The model then gives 250 and 504 s before, and 194 and 524 s after: more states come too late, and are recomputed.

With the speeds that the 67 validators really had, from 0.3 to 1.4 times the mean, the model gives 209 and 384 s before, and 162 and 398 s after.
We expected slow validators to waste much, since they always work on the replays that backups are about to finish. But postponing a replay that lacks at most
eight attestations and has just gained one saved under 2% in the model, and was not built.

## The cost of one replay

Only whole replays reused guest memory. A first segment also took a snapshot that no later replay could reach, because later segments run in another process. Now all
three reuse memory, the child keeps its buffer for states, and the pipe has 1 MiB. The three changes were not measured apart.

| `perf` of the replay processes: 400 disputes, 7 validators, one run each | 470154bc | 9f34dd7f |
|---|--:|--:|
| Translated code | 82.1% | 83.8% |
| The kernel | 8.0% | 5.4% |
| Of that, zeroing pages | 2.4% | 1.5% |
| Hashing | 2.6% | 2.7% |

That is a gain of 2%, where we had hoped for 12%: two thirds of the replays were whole ones already.

## With 100 validators

One run each, on different machines of one kind. Every outcome was right.

| | 470154bc | faa0180e |
|---|--:|--:|
| The median dispute, s | 207 | 78 |
| The last, s | 407 | 258 |
| Cores for replays | 0.68 | 1.02 |
| CPU ms per replay | 101 | 87 |
| The limit, s | 400 | 239 |
| States, GB | 120 | 106 |

The order shows in the median's share of the last, which fell from 51 to 30%, further than the model's 41%. The last gained from the cores that cheaper consensus and connections leave, not from the order.
The attacked jobs' own reference run was 10% faster on the second machines, which explains most of the cheaper replays.

The last is 1.08 times its limit. The 71 validators that reported completed 2,825 replays each, or 11% more than an honest one needs. That redundancy is what remains.

## On one machine

Six alternating runs of that storm, on eight cores that other work shared, at load averages of 75 to 135. Every outcome was right. The load decides the times, so only their ratio says much.

| | 470154bc | 9f34dd7f |
|---|---|---|
| The median dispute, s | 21.6, 18.8, 14.3, 17.5, 21.1, 13.8 | 14.0, 19.3, 16.8, 19.6, 15.0, 12.5 |
| The last, s | 36.1, 32.9, 23.3, 30.3, 31.6, 21.0 | 25.8, 40.7, 32.1, 38.4, 28.8, 25.6 |
| The median over the last | 57 to 67% | 47 to 54% |
| CPU ms per replay | 44.4, 47.9, 44.8, 44.7, 47.2, 44.8 | 48.3, 49.8, 46.8, 46.4, 48.0, 48.0 |

**The mean replay took 5% more CPU time, in all six pairs,** although the profile above shows less overhead. We did not find out why. All validators now run `scatter` at the same time, in one cache,
and the redundant replays at a storm's end are now the longest ones.

## Fewer steps or bytes

| Idea | Why not |
|---|---|
| Fewer than f+1 replays of a step | All of them could be Byzantine, and P1 must hold after the honest worker has died, so nobody would object |
| A secret sample of validators | 20 of them are all Byzantine once in 10^12 disputes, but that is a weaker promise, and an adaptive attacker knows them after the first attestation |
| One validator plays the game for the honest side | A refutation needs the liar's signed step, and the liar is silent. A timeout would slash honest workers that are censored (P3) |
| A challenge must include its first dissection, so that a sixteenth is replayed | That needs the defender's dissection too. An attacker that is a silent defender, or that makes the first two claims, keeps the whole segment. And every replay would need a state |
| A shorter stride | [It costs every job 1.7%](storm-order.md#roofline) |
| Compressed or partial states | [They save at most 13%](silent-storm.md#smaller-states) |

The states are no longer a large cost either. This storm moved 120 GB, or 35 Mbit/s per validator, and the tunnel rose from 11 to 15% of the cores for all traffic together.
Its cost follows packets, not bytes, and the idle chain sends most of them.

## What the fixes since 0.6.0 cost

Nothing that we can measure. These are three alternating runs of 400 disputes with 7 validators and 2 censors on eight shared cores, at load averages of 110 to 270. Every outcome was right.

| | 87fbdf02 | 470154bc |
|---|---|---|
| Silent: CPU ms per replay | 51.6, 43.1, 43.1 | 45.6, 46.0, 46.5 |
| Silent: replays | 1,757, 1,838, 1,806 | 1,786, 1,745, 1,728 |
| Silent: the last dispute, s | 56, 37, 36 | 37, 42, 55 |
| Played: validators' CPU s | 23.8, 26.6, 31.6 | 22.2, 22.4, 27.5 |
| Played: executors' CPU s | 54.4, 59.1, 63.5 | 53.1, 56.2, 58.9 |
| Played: the last dispute, s | 22, 25, 28 | 22, 17, 26 |
