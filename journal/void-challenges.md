# A job whose only challenge is void

## Problem

One bond backs all claims of a verifier's key, so its conviction makes the others void ([verifier-bond](verifier-bond.md)). If no second key claimed
within a day, a lie that the key had rightly challenged became final. On a devnet it paid 0.00 for 169.20, although the right trace was on the ledger.

The ledger cannot tell that key from one that has challenged 40,000 honest claims and then convicted itself. Three things are wanted of both cases:
no lie becomes final, every job ends, and one bond of 10,000.00 does not buy 40,000 replays at 804.00.

## Options

| Option | Outcome |
|---|---|
| Replay every such job | 32 million of validators' work for one bond. The planted fault `VoidChallengesReplayForFree` |
| Wait for another key for ever | One bond locks every executor's bond and the owner's escrow for good. The planted fault `VoidChallengesNeverEnd` |
| Lease the job to a second executor | Not built. An account costs 0.02, so the liar confirms itself |
| Charge each replay to the owner's escrow | Not built. A verifier could then spend its owner's money, and still fill the validators' queue for weeks |
| Replay within the bond, then settle the rest as unverified | Not built. A machine that is often wrong may still be the only one that has challenged a lie |
| **Replay within the bond, then abort the rest (chosen)** | No lie is final. With 200 false challenges and a share of 300.00, 16 jobs are replayed and 184 aborted |

No rule can also make each of those jobs final: only validators and the verifier are parties that a liar cannot be. An abort is the nearest safe end.
The owner submits those jobs again with another verifier, or buys a replay in the day before, with the existing extensions (`gerdt job replay`).

## Decisions

- **A replay that shows the key right costs its bond nothing,** because the liar's bond pays. So a key that was faulty once gets every lie replayed, and never causes an abort.
  The budget limits only how many run at once. The first plan charged every replay: the 7th right challenge of a night would have been aborted.
- **A void first claim counts too.** The report named a void challenge, but the same lie became final if the verifier had led and the liar had challenged it, or had claimed after the removal.
  So the rule compares each removed claim with the leading trace at the deadline, and stores no flag at the removal.
- **The replay waits for the deadline.** A second key decides the job for nothing, and usually within minutes.
- **The batch is not marked as aborted.** That would hold all its other payouts for a release. An export counts such a job as unresolved, like a failed one.
  At first it reported the night as complete.
- **The executor gets its fee,** or an owner with its own verifier would have a night executed for one bond.

## What the checkers found

| Planted fault | Model checker | Random conflicts | Random adversary |
|---|---|---|---|
| The deadline ignores a void challenge | W5, 8 actions | A wrong payout | P5 |
| Every job is replayed | W5, 8 actions | Free replays | Not tried |
| No job is aborted | W5, 8 actions | A stall | Not tried |

The random histories found that an extension of a job whose replay was funded stopped the ledger with a panic: its stage had no such transition.
A funded replay now counts as the window's last extension, which is the only way into that stage.

The model with a verifier's only key has 193,889 states. Its bond starts either unspent or spent.

## Remaining costs

- A machine that goes bad challenges many honest claims at once. If its verifier starts no other key for a day, those beyond the budget are aborted. Version 6 settled them rightly, as unverified.
- An aborted liar keeps its bond, and gets the fee.
