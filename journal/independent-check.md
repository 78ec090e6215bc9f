# The independent check

## Problem

Each component was tested together with its implementation, mostly under one fault at a time. Nothing recorded what clients
see when faults combine under load. The [promises](../docs/guarantees.md) were listed from the design and the manual, and
`bench chaos` was written against public APIs and the test harness. The independence is partial: the client's query and
height code and the finality verifier had been read by then, for the suspicions below. The ledger, the voting logic and the store had not.

## Design

| Question | Options | Choice |
|---|---|---|
| Oracle for reads | Search for a linearization; give each transfer its own recipient | Own recipients. The receipt's height then fixes the balance at every height, so one linear pass finds lost, repeated, invented and refused-but-applied writes |
| Partitions | Packet filter (needs root); a hook in the node (not the shipped path); TCP proxies | Proxies. The genesis has one address per validator, but a peer connection starts with the dialer's key, so one proxy can cut each link separately |
| "Nothing finalizes" | No new height during an outage; no block both proposed and final during it | The second. The first is false for a correct system, because earlier certificates are still being delivered |
| Data loss | Unlimited; within f | Within f: the next wipe waits until the last validator votes and holds its shards |

Only the chosen options were built.

## Planted bugs

`each_planted_bug_fails_exactly_its_check` alters a correct history in 28 ways. That tests the checker, but not whether the load
and the faults reach a bug. So these were also planted in a temporary build and run on four validators:

| Bug | Failed checks |
|---|---|
| The client reports a write as saved without a receipt | `durability` |
| The client takes an invalid range proof as absence | `durability`, `final_refusals` |
| The client truncates a result | `correct_results` |
| A payment run ignores its start height | `payment_runs` |
| The ledger does not deduplicate named transfers | `exactly_once`, `durability`, `authentic_replies` |
| A validator aborts at restart | `no_crash`, `liveness` |
| Harness: partitions cut nothing | `quorum` |
| Harness: adversaries count as honest | `honest_bonds`, `no_equivocation` |
| Harness: all validators are rolled back | `agreement`, `finality` and six more |
| The client reports an expiry early | None: the network failed to start, so this shows nothing |
| The client accepts a lower height | **None at first**; now `monotonic_heights` |
| A window does not wait for verifiers | **None at first**; now `correct_payouts` (40 wrong payouts), `liveness` |

The last two passed runs of 30 s and 90 s. A lagging validator waits 2 s before it serves a stale state, and the restarting
reader timed out after 1 s. And no fault kept all watchers down for a whole window while liars ran. With both corrected, a
default run of 120 s catches each. Faults of 55 s were added at the same time, so that a validator with an old state must sync.

## Runs

Development builds, on one 32-core machine that was heavily loaded by other work. Each entry is validators/Byzantine: seeds.

| Duration | Runs | Code |
|--:|---|---|
| 180 s | 4/0: 2, 3; 4/1: 4; 7/1: 5; 7/0: 6; 7/2: 7 | First version |
| 420 s | 4/0: 12, 13; 4/1: 14; 7/1: 15; 7/0: 16; 7/2: 17 | First version |
| 420 s | 4/0: 21; 10/1: 22; 5/0: 23 | After the client fixes below |
| 400 s | 4/0: 31, 32; 4/1: 33; 7/0: 34; 7/1: 35 | With the corrected schedule |
| 330 s | 4/0: 41; 7/0: 42; 7/2: 43 | With the corrected schedule |

All 23 passed: 1,034 faults, 682 phases without a quorum, 1,485 batches of 8 jobs and 1.84 million events. After healing,
everything was settled, exported, downloaded and audited in 19 to 41 s. In the five runs of 400 s, the longest wait for a block
while a quorum was possible was 5.7 s, restarts included. Phases with one-way partitions or lost replies are not in that figure.

## Suspicions

The defects below came from reading code. The runs cannot reach them, because they neither cut power nor leak keys.

| Suspicion | Finding |
|---|---|
| The verifier accepts a retired set at any height | Already fixed in the verifier. But each client process starts from the genesis, so every command trusted retired keys again. The height file now stores the set index |
| The height file does not survive a power loss | True: it was synced only at exit, and its directory never. It is now synced before each reply (confirmed with `strace`; no test cuts its power). Workers opt out. Also, a file that a power loss filled with zeros would have stopped a worker from starting |
| A wait hides a bug in the retention test | The system is right: a validator deletes on its executed state, which is final but certified a block later. The first wait is needed. The second, of 8 blocks, would have hidden a height that goes backwards, and is removed. The test now also fails on an early deletion |
| Repair after a wipe, and uploads beside a frozen validator | Both work, and now have a test |

A wrong guess: `the referenced row is absent` errors in the histories looked like a defect. They come from the harness, which gives a
stale client a batch number that another client obtained.

## Not covered

Validator set changes, users' programs, data files, payment holds and floods have their own tests but are not in the chaos load.
No test moves results over a link with capped bandwidth. Kills overlap with block pruning only by chance.
