# What an independent watcher can protect

## Problem

`gerdt watch` divided its balance anew at every poll, in five steps with three reserves for lies that it had not found yet. Nobody could
predict the result, and it lost a lie silently in two ways: [a bond](bugs/bond-takes-reserve-of-longer-lie.md) or
[slow jobs](bugs/slow-jobs-drain-watcher.md) took the funds that a later lie needed.

## Finite funds cannot protect every job

Let E be the price of all extensions of a job, which is at most its bond.

- Until the watcher has executed a claimed job, the right claim and a lie look the same. If the job is slow enough, only the whole replay after
  the 16th extension decides it. So protecting it burns E, even if the claim is right.
- The owner chooses the number of such jobs, and pays only their execution fees: 0.60 against an E of 1,708. For any funds F, F / E of them exhaust the watcher, and
  the next may be a lie.
- A watcher that pays for fewer of them leaves one undecided, and that one may be the lie.
- No cheaper price exists: the ledger cannot tell this watcher from a stranger who delays a night (P6).

So the most that a watcher can offer is a set of jobs that it will protect, and the names of the others in time. A party that must check all is a verifier.

## Decision

A job is covered while E and the highest fees of its remaining extensions are reserved for it. Reserves take up to half of the funds, in order of
admission, and bonds the other half. A lie in an uncovered job takes anything that is unreserved. Twice the sum of the reserves covers everything.

Cores then affect only the price, so the scheduler that paused and alternated slow jobs went too. A job that overruns lets one more start beside it.

## Options

The seeded simulation in `reserves/tests.rs`, 300 runs of 30 jobs each. Funds are a share of twice all reserves. Each cell has the lies that became
final, and in brackets the jobs that were uncovered at some time, of 9,000. Every final lie was on a job that had been named.

| 3,670 lies; half of the jobs slow | 10% | 20% | 50% | 100% |
|---|--:|--:|--:|--:|
| Reserve only for a lie that is found | 1,860 (8,931) | 1,467 (8,914) | 1,447 (8,913) | 1,447 (8,913) |
| Reserves may take all funds | 1,555 (4,557) | 480 (1,772) | 0 (1) | 0 (0) |
| Half for reserves; bonds take what is free | 1,386 (5,702) | 496 (3,426) | 6 (189) | 0 (26) |
| **Half for reserves, half for bonds** | 1,459 (5,818) | 522 (3,574) | 10 (159) | 0 (0) |

| 263 lies; fast jobs that are admitted at once | 5% | 10% | 20% |
|---|--:|--:|--:|
| Reserve only for a lie that is found | 32 (8,982) | 4 (8,980) | 0 (8,980) |
| Reserves may take all funds | 33 (6,803) | 8 (6,032) | 0 (4,429) |
| **Half for reserves, half for bonds** | 29 (7,286) | 4 (6,812) | 0 (6,032) |

- The first option never extends an unexecuted job, so no funds stop a slow lie.
- With all funds for reserves, about as few lies settle and fewer jobs are named. But a bond then decides whether a later job is covered, which is the first bug, and
  a large selection leaves nothing for bonds, so every lie burns E.
- Unlimited bonds uncover 26 jobs even with all the funds of the formula.

The worker's lines outside tests fell from 5,847 to 5,037.

## Wrong guesses and failures

- We expected the unreserved half to stop many more lies among uncovered jobs. It barely does, because a lie buys its cheap first extensions until another job settles.
- The simulation found three faults in the first version:
  - A job that got its reserve at its deadline counted as covered.
  - A bond that was included between two reads counted twice, so claims and the account are now one read.
  - A bond released the price of an extension that had already been sent.

## Costs

- A bond needs funds of twice its size. With less, the watcher burns E, earns nothing, and the job waits for its replay.
- A watcher with half of the formula's funds raises an alert although it would stop a few lies.
- Slow jobs can spend half of the funds, then half of the rest, and so on. The watcher names every job that this uncovers.
- A job's public row has 17 more bytes, so that the watcher reads no private table for its prices.
- Traces saved by release 0.4.0 are computed again.
