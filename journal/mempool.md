# The mempool and its drained bits

## Problem

A window closes when f + 1 leaders have set the `challenge` bit after its deadline (T4). A bit set
wrongly can finalize a lie, and a bit that an attacker holds clear for free stalls every payout. The
choices below come from working through counterexamples. None of the rejected options was built.

## What counts as a loss

| Option | Counterexample |
|---|---|
| Any refusal clears the bit | Unsigned junk holds it clear for free |
| Any refusal of a transaction that is valid on the state | Two claims for one slot, or two transfers of one balance, are each valid. The loser costs nothing |
| **Only a refusal or eviction for lack of memory** (chosen) | The attacker must first fill 32 MiB with funded transactions |

## Resyncing from a quorum is not enough

The first form of T3 let a validator set a bit again once it had resynced the lane from 2f + 1
validators. Suppose that the lane is full everywhere, or that all validators restart. Every honest
validator has then received the honest challenge and lost it. The resync finds nothing, the bits
return, and the window closes on a challenge that was in time.

Only the sender still has the transaction. So senders repeat a challenge at least every 3 s
(`MAX_RESEND_INTERVAL_MS`), and a validator waits twice that after its last loss before it compares
inventories. The worker's first resend policy backed off to 12.8 s and broke this; it was changed.

The quorum includes the validator itself, or f crashed peers would block it. Inventories exclude
recent arrivals, or under steady load each would list something new and none would ever match.

## A sender that dies

Until 0.2.0 that left a hole. Every honest validator admits a challenge in time, its sender dies, and
the validators lose power. Or the liar challenges itself, floods its own job, and evicts the honest claim,
the newest of the largest group, with one transaction on another job. The lie then became final.

| Option | Decision |
|---|---|
| Never evict a challenge | A flood on one job then locks out other jobs' moves and attestations |
| The same, with a quota per job of half the free memory | 15 flooded jobs exhaust a lane, where 1,000 were needed |
| Answer only after inclusion | Censoring leaders could delay the answer past the deadline |
| **Save it on disk, and repeat it in the sender's place** (chosen) | Fairness and eviction stay as they are. It costs one disk sync per request with a new challenge, shared by concurrent requests |

Forwarding does not wait for that sync. Only clients' copies are saved, since T4 counts only those.
A challenge that was answered `overloaded` is still its sender's to repeat: saving those too would need
unbounded disk for transactions whose funds nothing reserves.

Working this through showed a second hole, which needs no death. A first challenge is lost, a sybil's
lands, and f + 1 leaders set the `dispute` bit before the sender's next repeat. That repeat finds the
`dispute` lane full. The `challenge` bit returns 6 s later, and both inclusion heights are past the
deadline. A loss in the `challenge` lane now clears both bits.

## Keeping lanes current

Checking every pending transaction after every block costs time in proportion to the backlog, just
when time is short. A transaction can enter the `challenge` or `dispute` lane only when another one
on its job executes, so only those jobs are checked, plus a sweep of 1,024. A leader checks each
transaction again as it selects it.

That sweep failed. It had one cursor and 10 ms a block, and one expired `AddJobs` per block used it all.
Challenges that expired just after admission then stayed for good. Once they had overflowed the lane,
every inventory listed transactions that the requester refused as expired, so no resync ended and no
window closed. The attack cost 3.46 to set up and nothing to hold.

| Option | Decision |
|---|---|
| A cursor per lane | The same attack works inside the `challenge` lane |
| Indexes by expiry, account, key and job | Each new rule of the ledger would need another index, and a missing one is this fault again |
| Check everything after each block | A full `general` lane is 300,000 reads |
| **Record what each check reads, and compare it with the block's writes** (chosen) | One pass over the pool, with no index. It knows no table but `Accounts` |

Two rows would have made it check everything anyway. An account changes with every fee, so balances are
compared directly. A batch changes with every settled job, so entries without a job have a budget of
reads, which only those that prove valid consume. Fees and heights are in no read set; checking each
lane's oldest entries covers them, and costs one check per lane beyond the entries that it removes.

Still possible: an attacker that fills a lane's 32 MiB between two blocks causes 6 s of silence at that
validator, each time.

A leader never deletes a transaction that an unexecuted ancestor invalidates, because that ancestor
may be orphaned.

## The signature cache

A transaction's identifier excludes its signature. A cache keyed by identifier would accept a block
with a forged signature on the validators that hold the real one, and reject it on the others. The
cache compares the signature too.

## Open

Beyond capacity, goodput falls. With 30,000 transfers/s offered to four validators (block space allows
17,000), one run saved 11,141/s and an earlier one on a busier machine 6,950/s. All balances were
right. The profile is flat, with about half the CPU on the HTTP threads. A transaction's state and
signature are checked before it is refused as `overloaded`, and clients then repeat it to every
validator. A full lane now refuses before the signature check; its gain is not measured. [Later measurements](inherent-limits.md#overload-which-stays-open).
