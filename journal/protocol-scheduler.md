# Leasing: prefetch against stragglers

## Problem

A worker learns of a lease about three blocks after it is made, because a later header must certify the state. A 10^8-step job runs
for 50 ms. So workers must hold leases in advance. But a job that waits behind a long one, or at a hoarder, ends the night late.

## Experiment

`crates/ledger/src/tests/night.rs` runs the real ledger with production parameters against simulated one-core workers with 16 slots.
True run times vary by ±50% from what the steps predict. Each cell is the height at which the last job was checked, over the compute
floor, as the range of three seeds.

- Short: 2,000 jobs of 10^8 to 1.3 x 10^10 steps on 100 executors. The floor is 66 blocks, of which message delay alone adds 8%.
- Scarce: 4,000 such jobs on 10 executors. The floor is about 1,350 blocks.
- Long: 200 jobs of 3 x 10^11 to 2.4 x 10^12 steps on 10 executors. The floor is about 26,000 blocks.

| A worker prefetches | Short | Scarce | Long | Long, 10% hoarders |
|---|--:|--:|--:|--:|
| Never | 2.43-2.45 | 2.32-2.39 | 1.01 | 1.11 |
| Until its slots are full | 1.35-1.39 | 1.01 | 1.10-1.11 | 3.66-3.72 |
| Up to the pool's mean remaining steps per core | 1.33-1.39 | 1.01 | 1.10-1.11 | 3.66-3.72 |
| **Up to 2 x 10^10 steps per core (chosen)** | 1.19-1.21 | 1.01 | 1.01 | 1.11 |
| Up to the smaller of those two | 1.19-1.21 | 1.01 | 1.01 | 1.11 |
| The same with half the mean | 1.30 | 1.02 | 1.01 | 1.11 |
| The smaller of the two, but jobs in submission order | 1.36-1.40 | 1.01-1.02 | 1.05-1.11 | 1.15-1.19 (two seeds) |

Longest first matters more than the table shows, because W grows with the job: the long night settles at 1.08 x floor, against
1.50-1.57 in submission order.

With 40,000 short jobs on 2,000 executors the floor is 68 blocks and the longest window 214. The night settles at height 252,
and at 455 with 10% hoarders.

## Wrong guesses

- We built the mean rule first, with per-pool totals, expecting it to prevent stragglers at the end. It changed no figure, so it and
  the totals are gone. It is in commit a379916. We also expected half the mean to shorten the tail; it only added round trips.
- With six jobs per executor, 1.10 x floor + W is out of reach: 238 blocks allowed, 243 taken. One job is as long as the floor, and the
  night ends exactly when that job's run, window and 7 blocks of delay do. The test asserts that lower bound.

## A hoarder's backlog

On real processes, 200 jobs with one hoarder among six executors took 173 s against a floor of 16 s, and the last 15 jobs settled
one every 5 s. We first suspected that honest executors were blocked on result uploads. The cause was S3: each of the hoarder's 16
prefetched leases has a deadline that covers the leases ahead of it, so hoarding cost a whole backlog and not one lease. The
simulation above had hidden this in a window of 214 blocks. Now the first expiry ends all of a worker's leases.

## Not solved

Hoarding costs one lease because a verifier has run the job meanwhile and claims when the lease expires. Without a verifier the job
needs a second lease, which a hoarder's other account can win.
