# Latency, and leaders whose execution lags

## Problem

On 100 two-core validators 100 ms apart, release 0.1.0 took 3.0 s at p99 to prove a transfer at 10,000 a second. A dispute move
took about 2 s, and a game is 15 or 57 of them in series. In the full night nothing settled until the end.

## The budget

One hop is 50 ms. Measured values are medians over ten validators' logs (`gerdt_consensus::automaton=debug`,
`gerdt_validator::block_metrics=debug`), one run each at 88b8472. The first two rows and the last are arithmetic.

| Stage, ms | Floor | Moves, 250 ms blocks | 4,100 transfers, 400 ms blocks |
|---|--:|--:|--:|
| Client to validator to leader | 0-100 | | |
| Wait for the next proposal | half an interval | | |
| Building the block | 0 | 2 | 35 |
| Its arrival at a voter | 50 whole, 100 as shards | 64 | 167 |
| Signatures and storing it | 0 | 7 | 60 |
| Wait for the interval (T1) | 0 | 32 | 40 |
| Vote until final and on disk: three hops, one of them the [voting guard's](voting-guard.md) | 150 | 206 | 230 |
| The next block, whose header certifies the state | one interval | 253 | 410 |
| Reply | 0-50 | | |
| **End to end, median** | | **770** | **1,320** |

A reply to a move cannot reach a leader in time for the second block after it, so a move takes at least three blocks. With 33
censoring leaders that is 3.5 on average, and the 57 moves of a binary game need 50 s before any computation.

## Changes

We did not time these apart on separate machines; the runs below have them together.

| Cause | Change |
|---|---|
| Execution began at finality, about when the next leader had to propose. It either waited or committed to an older root | Validators apply a proposal while they vote, and headers commit to a parent that is not final yet |
| Leaders proposed a quarter of an interval early, but a 600 KB block needs 230 ms | The lead time follows recent transit times |
| A third of the clients had a censoring home, and each resend drew a new one | Claims and moves go to three fixed validators |
| Each validator could announce its whole backlog to each leader every interval: by arithmetic 16 MB for 5,000 challenges | 8,192 identifiers per lane from all together, 256 KB, and more only while leaders fetch them |
| A lagging leader proposed an empty block with clear bits | It uses its executed state's verdicts, and sheds lanes as the lag grows |
| Blocks were limited by bytes only, and one took 2 to 3 s to execute | An estimated cost per lane |

| Scenario, one run each | 0.1.0 | 88b8472 | Target |
|---|--:|--:|--:|
| 10,000 transfers/s: p99 to inclusion | 2.3 s | 1.57 s | |
| The same: p99 to a proven receipt | 3.0 s | 2.42 s | 2 s |
| Binary game, 500 sybils, 33 censors | 116 s | 92 s | 60 s |
| Ordinary claims beside it: p50, p99 | | 0.77 s, 1.51 s | 5 s |

That commit also has cheaper execution, which these gains include.

- **The transfers' tail** began with one slow leader. It took 242 ms to build a short block and held back a root; the next was full,
  and the backlog took four blocks to clear. Since then roots are held only beyond 500 ms, and transactions go to four leaders.
- **The binary game** took about six blocks per move, where an ordinary claim took three. Every header certified its parent, no
  gap exceeded 0.35 s, and the profiled validator was 77% idle. So the rest is outside the ledger: the one-core defender or the one
  process of 500 sybils. The defender is the likelier: on one busy machine, with four validators and no censors, no game had ended
  when replays decided them after 86 s, and the two executors had used 45 s of CPU.
- **A storm** of 5,000 disputes on short jobs, with 200 defenders on 16 cores, had blocks of 255 ms at the median and 320 ms at p90.
  Publishing a state to the long polls took under 1 ms at p90 and at most 7 ms.

## Bits without executing the ancestors

Only a claim's lane depends on the state, and it becomes a challenge only through another transaction on its job. So a lagging leader
knows the lane of everything else. Two counterexamples shaped the rule.

1. A claim waits in the `claim` lane, and an unexecuted ancestor holds another trace of that job. The `challenge` lane looks empty
   but is not. Leaving such a claim out clears every bit.
2. A validator that has not executed a claim refuses its challenge. With a lag near W it would then set the bit after the deadline.
   Bits stop at half of the base window.

In an attacked night with this rule, the `challenge` bit was set in all but one of the 111 consecutive busy blocks that we read.

## Wrong guesses

- **One cost budget for the whole block.** Claims used it up, jobs got a quarter, and adding 40,000 took 74 to 91 s on validators that
  were 50 to 85% busy. Each lane now has its own.
- **An executed root for an epoch's last header.** That header must name the validator set of the state that it commits to, and a
  voter that waits for a block that is final only through its child halts the chain. Exempting the last header was not enough, because
  it can inherit its parent's unfinalized root. The set is now read from the state in memory. Release 0.1.0 cannot do that, so such
  roots are used only from protocol version 2 on.

## What the new timing exposed

- A validator that had synced its state but not a set change checked a certificate against the wrong set, and disconnected the only peer
  that could tell it the change, again after every reconnection. It now asks only peers that have no change for it.
- The test that kills f leaders failed at 3,005 ms, because validators [refused each other's connections](peer-connections.md).

## From inclusion to a proven receipt

The two p99 figures are 0.85 s apart. We read the client's and the benchmark's path for a wasted round trip or poll, and changed
nothing. This section is from the code, not from a new measurement.

- A write is one send, one immediate read and then a long poll. The first two take two round trips, about 200 ms, and overlap the wait
  for inclusion. The validator answers the long poll when it publishes the state, with rows and certificate in one reply.
- The 500 ms retry delay applies only to a failed poll or one without a new height.
- Inclusion counts until the transaction's block is final. A receipt needs a later header that commits to that block's state: one
  interval, 410 ms, or two if a leader holds back the root. The gap is consistent with two, and a root was held in that run's tail.
- A receipt's time is that of the slowest of its request's 50 transfers.
- The immediate read proves 50 absent keys. That costs CPU time but is not on the critical path, and it is how a repeated submission
  finds its receipt at once.

Even with no held root, 1.57 s plus one interval and the reply is about 2.0 s. The target needs faster inclusion or shorter blocks.

## Not tried

Choosing the nearest validator as home would save up to a hop, but lets a fast Byzantine validator attract readers.
Moving on uncertified state came [later](turn-hints.md).
