# Ordinary jobs beside a playing storm

## Problem

Beside 5,000 playing disputes on 100 validators, ordinary jobs were final 10.6 s later than when calm at p99, against a target of
5 s. We suspected that the 5,000 first challenges, or lagging execution, kept the `challenge` bit clear.

A validator's block log of that run refutes this: the bit was clear in three blocks. But blocks of 500 to 1,000 KiB took about
385 ms instead of 250. An ordinary job needs about 51 blocks, 34 of them for f+1 leaders (T4), so the slower blocks alone cost 7 s.
Lanes reserved bytes and execution time within a block, but nothing protected the block rate.

## Options

| Option | Decision |
|---|---|
| Windows in seconds | Gives up T1 |
| A fixed rate of about 3,000 moves a second | By arithmetic, 50,000 disputes then need three minutes on any hardware |
| Shrink the `dispute` lane as blocks' lateness accumulates | Kept |

A night's blocks are late for other reasons. A fixed minimum per block would then starve its disputes, so the minimum is a rate per second.

## Result

Single runs of 5,000 disputes, with sites 100 ms apart. The second binary of the first pair also has the [job order](large-storms.md#linear-cost).
The second pair also differs in all other work after 0.2.0.

| Validators | Binary | Block interval in the storm | Resolution | Ordinary delay: p50, p99 |
|--:|---|--:|--:|--:|
| 10 | Without the throttle | 314 ms | 17 s | 0.5, 1.6 s |
| 10 | With it | 276 ms | 21 s | 0.3, 0.7 s |
| 100 | 02f4541 | about 385 ms | 31 s | 2.1, 10.6 s |
| 100 | c11c2a2 | about 325 ms | 41 s | 2.2, 4.4 s |

Of the last run's 134 blocks, 2 had the `challenge` bit clear and 85 the `dispute` bit.

The margin is small, because the throttle stayed at its minimum of about 730 moves per block. We did not lower that: the storm
would then outlast the devnet's G of 160 blocks. Leaders held 1,000 to 5,800 further moves that they had fetched and checked but could
not include. Not tried: offering a leader no more than it can include.

Protocol version 4 removed this mechanism: [games left the blocks](games-outside-blocks.md).
