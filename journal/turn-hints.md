# The time per move

## Problem

A game is 15 moves in series, or 57 at arity 2. With 100 validators 100 ms apart and 33 censors, the binary flood took 75 s against a
target of 60 s: 5.2 blocks per move. Its blocks were on time and far from full.

| Where a move's time went, from the [measured stages](latency.md#the-budget) | ms |
|---|--:|
| The opponent's block, from proposal to final | 310 |
| The next block, whose header certifies the turn | 250 |
| Reply | 50 |
| Fetching the job's specification, which the worker dropped whenever it had no task on the job | 100 |
| To a validator, and on to the leader | 100 |
| Waiting for the next proposal: the fourth | 190 |
| Censoring leaders, on average | 125 |

That is 4.5 blocks. The defender's computation in the first rounds adds the rest.

## Options

Only the last was built, so the other figures are arithmetic.

| Option | Blocks per move, with censors | Decision |
|---|--:|---|
| Keep the specification | 3.5, but only if the move is computed within 40 ms | Part of the last |
| Prove the opponent's transaction from its own final block | 2.5, likewise within 40 ms | Rejected: a worker would have to download blocks, and an included move may have been refused |
| Both players post their dissection at once, and the ledger selects | 4.5, for half the moves | Rejected: a new D2, and no gain against a challenger that waits for the dissection |
| The home reports a turn, unproven, once it has applied the proposal | 1.5 to 2.5 | Kept |

Mempools admit such a move on the proposed state. Waiting for execution instead would put the 310 ms back on the path.

## Why an unproven input is acceptable

An honest move is a function of the job, the game and, for a selection, the dissection, and it names all three. So a lie can make a
worker sign only a move that it would sign anyway if that turn came. `false_hints.rs` signs the answer to every possible turn of a
9-step job, and offers them all in every state that the opponent can reach. The ledger admits only the answer to the real turn.

A lie still costs computation. Our first rule accepted 16 hints per verified turn anywhere inside its interval, which let a home
multiply a player's work by 17. A hint must now be a part or a part of a part, and a turn admits two. Verified polling continues
beside the hints, so a silent home only restores the old speed.

## Result

Single runs, with G raised so that no replay ends a game. Keeping the specification was not timed apart.

| Flood of arity 2 | 0.2.0 | With hints |
|---|--:|--:|
| One busy machine, 4 validators, 20 sybils, 3 x 10^8 `montecarlo` steps | 29.1 s | 15.3 s |
| 10 validators in three sites 100 ms apart, 3 censors, 500 sybils, 10^10 `stencil` steps | 72.1 s | 37.7 s |

The second row's binary also has a faster engine. In its late rounds a move took 1.8 blocks.

Hints do not shorten a storm, which is bound by block space: 5,000 disputes on those 10 validators took 17.4 s before and 16.9 s after.

Protocol version 4 removed this mechanism: [games left the blocks](games-outside-blocks.md).
