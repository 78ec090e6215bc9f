# How often the simulation exposes a planted bug

## Problem

After a change of timing, none of eight seeds showed a planted bug's violation, and 88b8472 searched 40 instead. That was wrong. The
tests of the correct system run two seeds, so a check that fires in one seed of ten protects little. The search is back to eight seeds.

We counted the seeds that show the expected violation, for each case that injects faults.

| Planted bug | Expected violation | Before | After |
|---|---|--:|--:|
| Ignored syncs | `LostReceipt` | 4 of 16 | 16 of 16 |
| More than f twins | `ConflictingStates` | 5 of 16 | 15 of 16 |
| Disabled voting guard | `ConflictingVotes` | Not counted | 5 of 8 |
| Regressing state | `StaleReply` | Not counted | 8 of 8 |

## Lost receipts: the run ended too early

A receipt is provably lost only in a state at or above its height. A chain that has lost its blocks first gives a stale reply, and after
any violation the waits for progress returned at once. Most runs therefore ended before the receipt could be missed. They did fail, but
by other checks.

Every run now ends with each correct validator answering from at least the height of the last receipt, also after a violation. A test
requires `LostReceipt` from each of eight seeds.

## Forks: the partitions were too weak

A fork needs a live quorum on both sides. Random sides separated the two correct validators in about a third of the partitions. Traces
also showed the twins that had been cut off still at their old height after the partition's minimum of 4 s.

| Partition with twins, with [one dialer per pair](peer-connections.md) | Seeds with a fork |
|---|--:|
| Random sides, at least 4 s | 1 of 8 |
| A correct validator on each side | 4 of 8 |
| At least 12 s | 4 of 8 |
| Both (chosen) | 8 of 8 |

The scenarios with at most f twins use the same partitions, and pass.
