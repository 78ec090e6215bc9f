# The settlement protocol

## Problem

A wrong final payout costs millions, and so does a right one that never finalizes. The promise is that one honest challenge in
time suffices. In BoLD, Cartesi's PRT and Optimism's game a lie wins if the honest side goes quiet for long enough, so they need
an honest player throughout. Our workers crash, and up to 33 leaders censor.

## Designs rejected

These were judged before the implementation, on small throwaway models (k = 2, up to 4 claims, 3 segments).

| Design | Why not |
|---|---|
| Two-party games lost by timeout (TrueBit, Arbitrum classic) | The model finds a wrong final result in six moves once the challenger crashes. Played in series, the delay is linear in sybils |
| BoLD's ownerless edges and timers | Delay is flat, but safety needs an honest player throughout, the defender posts a sub-bond per sybil, and disputed segments are hashed at every step (about 3 µs each) |
| Brackets (PRT, Dave) | Nine or more rounds in series for 500 sybils, to save gas that we do not pay |
| A challenge against one claim, claims dropped by timeout (first draft) | The liar posts the lie again after the challenger crashes. Refunded self-challenges could stall every window |
| Move deadlines, and games that restart against the next defender (second draft) | A leader holds back an honest move and lands it in the restarted game, slashing its sender. Restarts give quadratically many free moves |
| Vetoing blocks that omit a local transaction | With f down, one abstainer blocks a view, so a user who feeds transactions selectively could stall honest leaders |

We chose: only evidence eliminates, and a timeout escalates to a replay by validators. The price is that an attacker can always
force that replay; [docs/guides/sizing.md](../docs/guides/sizing.md) has its cost.

## Applying evidence to any number of claims

Claims are uncapped, and one witness or certificate can decide all of them. These options were compared by reasoning.

| Option | Verdict |
|---|---|
| Eliminate them inside the transaction | A block's work would grow with the attacker's budget |
| An index and a work queue per kind of evidence | Five queues, and a certificate needs an index row for each of a trace's 1,024 segments |
| One resumable review that compares each claim with the job's facts (T6) | Chosen. Any number of facts in a block cost one pass |

Deferring has a trap: halfway through a review, only a refuted trace may stand behind a closed window. C7 therefore waits for the review.

## Holes that the implementation exposed

None broke P1, P3 or P5. Each has a test.

| Hole | Found by | Fix |
|---|---|---|
| Anyone could name any account as a verifier, put long jobs first in its queue and lock its funds | Reading | The verifier consents (C1) |
| A silent defender of the right trace and one silent sybil left nobody asked for the start state, which bought a whole replay for one bond | Reading | Verifiers are asked once the committee widens (D5) |
| An understated run time bought a short window and expired honest leases | Reading | Jobs are sized for at least a quarter of their step limit |
| An uncapped fee could price an honest challenge out, and refused bytes would let a proposer raise it for free | Reading | A cap, and only applied bytes count (B3) |
| Slot releases in the `general` lane would let a flood stop the watchers (P4) | Reading | They use the `claim` lane |
| We scheduled 64 pools a block, and a registration creates a pool for 0.01. One full block queued thousands ahead of the executors (P4) | Reading, then a failing test | The budget exceeds what a block can create |
| A challenge that began at an already proven step waited for escalation | A failing test | Joining a proven step requests a review |

## Checking the real code

The throwaway models left out money, leases, committees, eviction, unequal trace lengths, D6's last trigger, and lanes together with
games. The checker now runs stateright over the ledger itself, with real witnesses. Committee membership does not affect the tally,
so only the random runs cover it.

| Honest role | Sybils | Lies | States | Transitions |
|---|--:|--:|--:|--:|
| Each of three, in every test run | 1 | 5 | 12,000 | 55,000 |
| Each of three, in every test run | 2 | 1 | 110,000-115,000 | 560,000-590,000 |
| Watcher, once | 2 | 5 | 2,838,624 | 17,324,321 |
| Verifier, once | 3 | 1 | 2,231,650 | 13,230,342 |

Nothing was violated, nor in 40,000 seeded random runs. The search merges states that differ only in balances, the timeline or
the heights of past events. That we argued, and did not prove, to lose no violation. Its counts vary slightly with the search order.

| Planted fault | Violates | Shortest counterexample | First random seed |
|---|---|--:|--:|
| A timeout eliminates | P1 (P3 in the random runs) | 7 actions | 0 |
| The window does not reopen | P5 | 9 actions | 365 |
| D3 eliminates the trace | P3 | 7 actions | 0 |

## Wrong guesses

- Our first honest watcher reacted within the block. Both checkers then passed with the window never reopening, because such a
  watcher never needs it. It now takes up to W, the most that P5 allows. Only the planted fault revealed that the model was too kind.
- The random runs first replayed only true states, and missed a certificate that ignored its start hash. They now certify fabricated
  states too and catch it; 3,000 seeds ran after that change.
- Breadth-first search over whole ledger states held 8 GB before we stopped it. It now only finds the planted faults' shortest paths.
