# Games outside blocks

## Problem

In the attacked night of release 0.3.0, a dispute on a job of a tenth of a second took 44 s at the median. Its 15 moves were
transactions in series, and each queued behind the night's claims. [Turn hints](turn-hints.md) and the
[throttle](storm-throttle.md) shortened and rationed those moves, but every validator still ordered, executed and committed each.
No timeout decides a game, so nothing needs the moves to be ordered.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who moves? | Both players dissect at once, and each derives the next interval: 8 messages in series | Dissect, then select: 15 messages, and the two computations of a round in series |
| What can slash? | One signed step, (h_i, h_i+1) | Any signed dissection: the ledger would need a game's history to judge it |
| Which relays? | Eight per recipient, by rendezvous hash; [later ten](game-bursts.md#delivery) | Per game: a defender in a storm would poll all 100. Gossip among validators: each would verify every move, as in blocks. Three, widened on a timeout: 7% of games would wait for the timeout |
| What bounds a relay? | A move must be a node of the game's dissection tree, and deeper than the last | "A shorter interval than the last" would admit 2^28 moves per game |
| Where are pairings? | A table of their own | In `Tasks`, where a worker of 0.3.0 exits on a row that it cannot decode |

None of the rejected options was built. `game_model.rs` runs the player's real decisions against lost, repeated and reordered
moves, restarts and an equivocating opponent: 184,874 states hold, and a player that signs its opponent's start hash is refuted.

Three rules came from asking what the ledger had checked implicitly:

- A move needed a worker key that was still authorized. A signed assertion alone would let a stolen key lose bonds after its revocation.
- A claim could lose only in a game. A bare assertion would let an unchallenged claimant withdraw its claim at the window's end.
- The first plan deferred a replay while a validator relayed the game's rounds. But 16 of 100 validators relay a game, and they are
  not its committee. A player that is still computing now sends a notice to all.

## Measurements

Seconds from sending the challenges to the last elimination, in three alternating runs. Four validators, one of them a censor, on
one 32-core machine with a load average of 65 to 160 from other work, and no added latency. G was out of reach. The ledger's games
are release 0.3.0, so the first column also includes the other changes of version 4.

| `gerdt bench` | Relays, k = 16 | Ledger, k = 16 | Ledger, k = 256 |
|---|---|---|---|
| `flood --sybils 1 --steps 300000000 --kernel montecarlo` | 1.3, 1.3, 1.2 | 6.3, 6.8, 6.0 | 4.5, 4.5, 4.8 |
| The same with `--sybils 500` | 3.8, 13.1, 10.2 | 14.6, 13.2, 9.5 | 8.5, 6.9, 7.6 |
| `storm --sybils 2000 --min-steps 200000 --max-steps 2000000 --executors 4` | 19.9, 26.8, 21.6 | 67.5, 69.5, 56.8 | 32.8, 50.6, 22.5 |
| That storm's CPU seconds: validators | 30, 33, 32 | 71, 71, 68 | 46, 56, 44 |
| That storm's CPU seconds: defenders | 38, 38, 39 | 83, 78, 79 | 52, 56, 59 |

`bench night --validators 7 --censors 2 --executors 4 --lying-executors 2 --job-count 200 --max-steps 1000000000 --result-bytes 1024`,
with 77 to 100 disputes:

| Seconds per dispute | Relays | Release 0.3.0 |
|---|---|---|
| p50 | 4.6, 3.0, 3.3 | 12.7, 10.0, 9.6 |
| p99 | 18.4, 8.0, 6.6 | 18.5, 15.3, 14.0 |

Relays won the single dispute and the storm, so they stay. The flood is the exception: its median is worse than that of the higher
arity. We suspected a lost move or a missed wake-up, because 10 s is also the length of a poll. A logged run of 9.3 s showed steady
eliminations, no failed request to a relay, and a defender that always had a move to compute. It needs 3.1 to 4.0 CPU seconds, against
1.8 to 2.9 on the ledger, and it shared the cores with other work. Signing and verifying 8,000 moves is the likely difference; we did
not profile it.

The reference cluster's figure, with 100 ms between sites, is not measured here. By arithmetic that adds about 8 x 100 ms.

## G and the bond

G was a constant plus two executions of the job, so that a player could rebuild its snapshots. For a 20-minute job that was 69
minutes of waiting for a silent liar, before a replay of about a second. G is now the constant plus two segments. Players that must
execute again are covered by notices, only in a backlog. The first bound on that deferral, two executions, would have been one
block for the short jobs that cause backlogs, so it also includes 2G.

| | Release 0.3.0 | Now |
|---|--:|--:|
| Two silent bonds on a job of 10^12 steps, production rules, in `dispute_prices.rs` | 3.1 h | 316 s, with the shorter reopened window |
| The verifier's reward from them | 0 | At least 100.00 |
| A whole replay of 16 strides and 1 GiB | 56.75 | 90.20, and not in the segments' class |
| `bench flood --strategy silent --kernel montecarlo`, one run each; a devnet's constant fell from 160 to 80 blocks | 84.9 s | 30.5 s |

The reward was zero because a bond of exactly twice the replay share was all burned or paid to validators. Taking the reward from the
burned half would have made self-dealing cheaper, so the bond grew by the floor instead.

No price stops a program that is 400 times slower than declared, because the ledger cannot see its speed. That attack is bounded by
[classes and owners' shares](replay-isolation.md).
