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

## Second pass: attacks, validator changes and money

The promises were listed again from the manual. Two were missing from the guarantees: money and evidence. The load lacked floods,
storms, set changes, data files and holds. This pass was written from the manual, public types and signatures, and the adversaries.
The shard download and repair code was read later, to diagnose the third failure below.

| Question | Options | Choice |
|---|---|---|
| Making faults coincide with load | Long random runs; phases that wait for a state of the load | Waiting phases, with the overlaps counted from the history rather than from the schedule |
| Set changes | Replace arbitrary validators; one spare that leaves and returns | A spare, because f and the budget for wipes then stay fixed. Each change rotates the order, so every index moves |
| Conservation | The ledger's own audit and its burn counter; sums over public rows | Public rows, which is what an outsider can check. The sum is exact per node account, and in total up to the execution fees, 0.01 a job |
| An honest fee | Read `is_overdue`; recompute earnings | Both. Shares of slashed bonds are thousands of times a fee, so they are computed to the cent too |

The unit test has 21 more alterations of a history. These bugs were planted in a temporary build, around public functions. The
first five ran together and failed exactly these five checks.

| Bug | Failed check |
|---|---|
| The payable height ignores holds | `payment_runs` |
| Validators price the execution fee at zero | `honest_fees` |
| The client signs an approval of a reordered set | `validator_sets` |
| Verification of an altered bundle returns the previous valid one | `evidence` |
| Harness: sybils claim the trace that they read | `slashing` |
| On validators, a large subtraction leaves one cent | `conservation` |

### Failures

Each failed `liveness`. No run had a wrong payout, lost data or a slashed honest bond.

| Seeds | Cause | Fix |
|---|---|---|
| 102, 105 | A silent liar's false trace had the right `result_root`. A set change gave the verifier another encoding, which was stored. The liar's stayed pending, so waiting for the batch's results would have taken a day | Finality passes on or deletes an eliminated claimant's upload, and an overdue encoding no longer keeps a stored job pending |
| 103, 300 | Nobody can rebuild a shard of a bad encoding, so successive wipes left fewer than f+1. Repair never reported `complete`, which the next validator change requires | Such an encoding counts as lost once every validator has replied |
| 301 | After the set went from 5 to 4 to 5, a holder still served its extra shard. That exceeded the downloader's size limit, so an honest validator's whole reply was discarded, for good | A holder serves a bounded number of shards, and the limit allows for one change |
| 202 | All validators restarted at a key rotation, beside an equivocator. The manual said to install the key after the change, but the block that proves the change needed that key. The chain halted | The manual and the harness install it when the node itself reports that its key is retired |

The halt had shown earlier as gaps of 24 to 103 s, whenever a validator was down at a rotation. Those gaps ended with the fault, so no
check failed: `liveness` is judged only after healing.

Four more runs (seeds 202, 207, 301 and 305) timed out together when a benchmark with 2,100 processes raised the machine's load
average to 3,100, and their chains slowed to about 0.5 blocks/s. In three of them `evidence` failed too, wrongly: the bundle held a
run whose export had timed out. The checker now ignores such a run, but only in a history that has already failed `liveness`.

Five more (305 and 601 to 604) timed out in a second overload of that machine, during which all five chains nearly stopped for the
same 200 s. They were repeated on idle machines with the same limits.

### Runs on e6950ee

Release builds. Later changes to the client's queries and to state sync are not covered by these runs.

| Network | Validators/Byzantine: seeds | Result |
|---|---|---|
| One idle 4-core machine each, 300 s | 4/0: 601, 606; 4/1: 602, 607; 5/0: 608; 7/0: 305, 610; 7/1: 603, 609 | Passed, 73 to 147 s after healing |
| The same | 7/2: 604 | **Failed `liveness`; not fixed** |
| 11 machines in two sites 60 ms apart, 270 s | 8/1: 701 | Passed, 153 s after the load ended |

The nine passing runs had 283 faults, 401 batches, 76 floods, 104 validator changes of which 30 rotated a key, 74 rejoins during a
storm, 46 kills of all validators mid-dispute, 17 wipes across a validator change and 114 exports during a partition.

The run on 11 machines had five power losses on all validators, three of them with 2 to 54 open disputes. Blocks resumed 2.0 to 4.6 s
after each restart. It also had a power loss on all workers, two wipes across a validator change, three rejoins during a storm, two
pauses, and three partitions with four exports.

In seed 604, a sybil challenged a job of the executor that withholds results, and a replay of the whole job (D6) made it final
before the verifier had claimed. The payout was right. But the withholder was the only claimant, so nobody else got the upload, and
the job was still `upload pending` 1,290 blocks later. The guarantees now state this assumption. A fix would give the verifiers the
upload of a job that D6 settles without them. The check is unchanged, so any run that reaches this case fails.

## Not covered

Batches without a verifier, cancellations, protocol upgrades, the expiry of retention and the replacement of a validator's machine are
not in the chaos load. No check bounds the gap between blocks while faults are in force. Kills overlap with block pruning only by
chance. A rotated validator counts as down until its operator restarts it; it cannot hold the next key in advance.
