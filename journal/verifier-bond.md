# A verifier's bond

## Problem

A verifier bonded each claim. Another owner could lock those funds with slow jobs, silent disputes or an absent second verifier, and a lie then
settled unverified after a day. The patches were liens, debts, reclaims and reserves. Each had a new hole: ten known issues were open, of which three let a
false confirmation cost little or nothing.

## Options

| Option | Outcome |
|---|---|
| Patch the reserves again | The ledger would have to guess which funds a later challenge needs. Rejected |
| One bond for all claims of any worker | Unsound. The ledger cannot tell a once-faulty watcher's right challenges from a sybil's false ones. Voiding them breaks P1, and keeping them lets one bond stall a night |
| One bond per watcher key of a verifier | Chosen. The window waits for a verifier anyway, so its void claims can be repeated |

## Decisions

**Void claims are removed by timers, certificates and a visit of 1,024 jobs per block, not by transactions.** The first plan had every transition remove them first.
But a transaction is validated read-only, and nobody pays for a refusal, so up to eight removals would have had to be simulated for free. Instead a void claim
stands for transactions, and no job settles with one. The model checker skips the visit at will to cover a spent budget. Without the guard it finds a violation in 11 actions.

**The verification deadline is never before the window's.** Otherwise a verifier's claim in a long window would need the `challenge` lane, and so funds. Free claims
in that lane would let one bond hold up every window on the chain. Now a verifier always uses the `claim` lane, for which only its own jobs' deadlines wait.

**Any eliminated claim of a verifier bars its key,** also one with its own bond. Claims have no nonce, and a verifier may now claim a job twice, so the same signed
false claim could otherwise be replayed for a bond each time. With that rule, the whole replay after a verifier's elimination is needless: another key checks again.

**No claimant shares the bond.** A verifier could otherwise move half of it to a second account by losing a game. The price is that an executor which defeats a
verifier earns nothing extra.

**The default is 100 x `min_bond`, or 5 x `min_bond` per member of a quorum if that is more.** A flat 10,000.00 was my first guess. It refused the uncapped night of
100 validators, whose replay share is 5,011.60. That set now has 33,500.00.

## What the checkers found

- A verifier paid for the hashes of a full trace that already led. The random adversary showed a watcher without a balance whose pending claim became invalid
  when an equal trace took the lead, so the job settled unverified. The fee is gone. An owner prepays one copy per verifier instead, which changes nothing for one verifier.
- I expected that no replay is requested after a removal has ended a dispute. The model checker showed one, G + R blocks later, when a lane stays full. It is needed: the job
  still waits for the `dispute` lane, in which an honest watcher's saved claim may be pending. Nobody pays for that replay, but it takes a lane that is full for 12 minutes or more.
- A watcher deregisters when it is stopped, and its account may then hold exactly the bond. So a known key registers again for free, once per renewal period.

| Planted fault | Model checker | Random adversary |
|---|---|---|
| Each claim takes a bond from the balance | P10, 9 actions | P10 |
| A barred key's claims stand | W3, 9 actions | An invariant |
| A job settles before the removal | W3, 11 actions | Not tried |
| The verification deadline does not restart | P5, 8 actions | P5 |
| The bond returns while claims are open | Not tried | An invariant |

## Remaining costs

- If a verifier's only key is convicted and no other claims within `verification_blocks`, a lie that it had challenged settles, as unverified. The monitor raises an alert.
- A key whose false trace a certificate has already refuted is refused, not convicted. Its lease becomes late, and another key takes the job.
- A verifier can delay its own batches by `verification_blocks` per bond.

## Related changes

- A job's `Stage` replaced two flags and a counter. Its transition function is the table in `stage.rs`.
- A claim by digest reads no trace until it is admitted. A small row records each fallen trace. I first wanted to refuse those digests, but a sybil could then invalidate an honest watcher's saved claim by losing on purpose.
- `plan_claim` is the rule for one member, and touches only its job and claimant. No grouped action exists yet.
