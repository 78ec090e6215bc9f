# The independent check

## Problem

Each component was tested together with its implementation, mostly under one fault at a time. Nothing recorded what clients
see when faults combine under load. The [promises](../docs/reference/guarantees.md) were listed from the design and the manual, and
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
| The same | 7/2: 604 | **Failed `liveness`**; fixed in the third pass |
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

## Third pass: upgrades, retention and gaps between blocks

The promises were listed once more, by a model that wrote none of the product. The guarantees lacked upgrades and untrusted input. The history had no check of the block interval
(T1), of `verified`, of a batch's escrow or of `is_repeat`. The load lacked batches without a verifier, cancellations, upgrades and expiry.
The checks were written from the manual, public types and signatures. The implementation was read afterwards, to plant bugs, to diagnose
seed 802 and for [fuzzing](fuzzing-and-libraries.md).

| Question | Options | Choice |
|---|---|---|
| New kinds of batch | A longer cycle for the one submitter; a second submitter | A second one, so that each seed keeps its jobs and its rate of storms |
| Outcomes without a verifier | Exempt the batch; remove the liars; challenge some jobs | An honest account challenges every second job and goes silent, which also tests P1. Only a job with no honest claim and no replay is exempt |
| Expiry | A short retention in every run; an option | An option. Pruned rows would weaken the final checks of results and fees |
| The old side of an upgrade | This binary on an old genesis; the released binary | The released one. This binary alone would activate its version before the first fault |
| A healthy quorum | 2f+1 validators report that they vote; at most f are faulty by the injector's account | The second. The first would excuse a bug that keeps validators from voting |
| The bound on a gap | The target of 3 s; the client's timeout of 20 s | 20 s, because a gap includes restarts. The test suite, which must pass on two busy cores, uses 120 s |

Bugs planted in a temporary build, several to a run:

| Bug | Failed checks |
|---|---|
| A cancellation returns no escrow | `escrows` |
| A cancellation adds jobs under other names | `cancellations` |
| A repeated export reports itself as the first | `payment_runs` |
| Claims are pruned 20 blocks late; 20 blocks early | `retention`; `durability` |
| Every job settles as verified | `verification`, `correct_payouts`, `evidence` |
| All validators propose and vote 70 ms early | `block_interval` |
| Harness: restarted nodes get the new binary ahead of their turn | `protocol_versions` |
| Leaders decline for 23 s of each minute | **None in 100 s**, because an outage split both halts; `block_gaps` in 200 s |

### Runs before the last changes

Nineteen runs of 300 s, as release builds on a memory file system, at load averages of 28 to 144. One failed, and it is the only timeout.

| Validators/Byzantine: seeds | Option | Result |
|---|---|---|
| 4/0: 801, 1000, 1104; 4/1: 805, 1103; 7/1: 1102; 7/2: 604, 1003 | | Passed |
| 4/0: 803; 4/1: 1005, 1101; 7/0: 804; 7/1: 1001, 1105 | Upgrade from 0.2.0 | Passed |
| 4/1: 1002; 5/0: 1004, 1100 | Retention of 300 blocks | Passed |
| 7/1: 802 | The same | **Failed `retention` and `liveness`**; passed after the fix |

In seed 802 a pending encoding outlived the retention, because it was kept for at least `verification_blocks`. When its job's stored
encoding expired, the job went back to `upload pending`, and a wait for its batch hung. Default parameters do not reach this. Under
protocol version 3 a pending encoding expires with the retention. Seed 604 is fixed by [R8](../docs/reference/results.md#rules). A seed does not fix
thread timing, so its pass proves little; `a_watcher_stores_a_withheld_result_that_a_replay_made_final_without_it` forces that case.

A rehearsal of the run on 11 machines below, with seed 1201 on e8860c3, passed too.

### Changed tests

Every line that was removed from a test since release 0.2.0 was read. No fault test of that release is weaker. The ledger's invariants now
admit a verifier's lease after finality (R8), and one scheduling test has longer jobs, because S1 now ties short ones. Two newer tests had
been loosened, and both are restored.

| Test | Loosened | Then |
|---|---|---|
| `a_verifier_that_recovers_stores_every_result` | After seed 37 failed, its limit of 2,000 blocks grew by 64 leases per dead watcher | A settled job's lease now doubles only up to eightfold, and the limit is 2,000 again |
| `corrupted_translations_change_no_result` | 150 to 100 programs, 100 to 50 required rejections, and no draft translations | The original numbers, with drafts in every second program |

### Final runs on 931d33d

Release builds. All 13 runs passed at the first attempt, with `--timeout 240`.

| Network | Validators/Byzantine: seeds | Option |
|---|---|---|
| Four at a time on one busy machine with a real disk, 300 s | 4/0: 1301; 4/1: 1310; 5/0: 1308; 7/0: 1309; 7/1: 1307; 7/2: 604; 10/1: 1312 | |
| The same | 4/0: 1311; 4/1: 1302; 7/2: 1306 | Upgrade from 0.2.0 |
| The same | 4/0: 1305; 7/1: 1303 | Retention of 300 blocks |
| 11 machines in two sites 60 ms apart, 250 s | 8/1: 1401 | |

The twelve runs on one machine had 1.2 million events: 399 faults, 965 batches of which 223 had no verifier and 223 were cancelled,
99 floods, 119 validator changes of which 35 rotated a key, 94 rejoins during a storm, 67 kills of all validators mid-dispute, 21 wipes
across a validator change and 138 exports during a partition. They ended 42 to 140 s after healing. The longest gap between blocks with
at most f faulty validators was 8.1 s.

The run on 11 machines had 65 batches and 10 validator changes, and ended 145 s after its load. Its faults followed a timetable, and
these overlaps were counted from the history:

| Fault | Observed |
|---|---|
| Three power losses on all validators | 13, 39 and 25 open disputes. Blocks resumed about 2 s after each restart |
| A wiped disk | Down across two epoch changes and a validator change. It voted after 4.5 s, with 42 disputes open at its start |
| A machine destroyed and replaced | It voted about 3 s after its start |
| Two validators cut off for 18 s | Two exports began and ended meanwhile. One gap of 6.7 s; with the Byzantine validator, over f were faulty |
| The sites cut off from each other for 10 s | Blocks stopped, and resumed 5.8 s after healing |
| A power loss on all workers; a validator paused for 14 s | No gap over 3 s |

After the later [fix of workers' heap trimming](night-at-scale.md#after-020), two more runs of 180 s passed on one machine: 7/1: 1201 and 4/1: 1202.

## Fourth pass: protocol version 4

A model that wrote none of the product listed the promises again: the six of the design, P1 to P9, and the twelve of the guarantees. The guarantees
lacked P6 to P9, and still promised a withholder's fee to the verifier and upgrades from every release. It then read the new rules for wrong, double
or missing payments, panics, fines of honest workers and cheap delays. It found no wrong or double payment, panic or slashed honest bond. Each finding
below was reproduced on the real ledger before its fix. Prices are in EUR at the default parameters.

### Findings

| Finding | Observed | Price | Outcome |
|---|---|---|---|
| Shares that can get no lease have no load, so they are visited first. One registration of a watcher makes all 8,192 sybil owners of its account use the job budget | 2 of 8 leases in 3 blocks | About 500, and 0.01 a block | Only visits that change a job count |
| 16,385 unfit watchers on an outsider's own batch use the budget of skipped workers in every block. One unfit executor then blocks an owner that has any load | 0 of 8 further leases | 330, once | Default owners have their own budget |
| As many unfit executors rank ahead of the honest ones. The search ended in a retry, so the job never opened to its verifier | 0 of 8 jobs claimable | 330, and 163,840 in returned deposits | The search ends as if no executor existed (S5) |
| A dispute outlasts the window, which refuses a late executor's claim until its lease expires (P8) | A penalty of 1.20 | Two bonds | No penalty while the window is closed |
| A run of an empty batch takes a whole turn of the duplicate check | 8,000 runs of 200 owners delayed a run of 40,000 jobs by 981 blocks | 730 an hour | A run pays for whole turns: 6,500 an hour, by calculation |
| A bundle lacked a run that awaited that check (seed 1502) | Exported payments shown as unexported | None | A bundle proves that no run is pending |
| Two executors hoard a verified 20-minute job, and decline once the verifier has claimed | Final at block 7,808, not about 3,150 | 0.02 | **Open** |

- A budget of skipped workers for each share was rejected without a build: 8,192 shares would multiply the cost of a block. So was suspending an unfit
  executor, which would make an honest one that is short of funds register again and again. Owners that are not default owners still share a budget with outsiders.
- Charging the hoarders' decline would also fine an honest executor whose job runs to its step limit, which is late at its declared rate. The ledger
  cannot tell them apart.
- The first test of the second finding passed without the fix. A share without load precedes the outsider's, and its cursor stays past the unfit executor.

### As a user

A release build passed the eight scripts that reproduce faults of 0.3.0, the README's commands, and the [model guide](../docs/guides/own-model.md) in C, C++ and
Fortran. The Rust target was not installed. The guide failed after the README, whose `payments.csv` an export does not replace; it now uses another name.

| Input | Result |
|---|---|
| A negative and a NaN loss, rounded or not, on both machine versions | 0.00, and a failed job |
| `3,75` as an input | Refused, with its line and column |
| A policy list without `--program` | A test network runs the built-in workload, and marks its file as not to be paid. The refusal on a production chain was only read |
| The same jobs in a second batch | 0 payments, 2 duplicates |
| Divisions at 1.7 x 10^8 steps/s, 21 s a job | Right payouts and no penalty |

### Changed tests

The changes since 0.3.0 to the fault tests of the disk, mempool, uploads, results, disputes, replays, ledger invariants and chaos checker were read.

| Change | Judgement |
|---|---|
| The disk loses the bytes of a failed sync; its old behaviour is a second test | Stricter |
| Abandoned and stalled games make no moves; the tests of the dispute throttle and of excess moves are gone | Their mechanisms are gone |
| A withholder keeps its fee, and a result may be overdue while uploads are refused | R4 and R8 changed; the fee is still asserted |
| The deferral test has G = 40, not 160, and endless notices for one late move | As strict for the new D7 |
| The invariant of R8 accepts a scheduled deadline for a run | Weaker, as the rule is; otherwise it now requires a stored encoding |
| All tests of mempool peers, and of results that a replay or a missing verifier leaves unstored, ran only under version 3 | **A gap**, with the cases of seeds 102 and 604. They now run under version 4, and found no defect |
| The evidence test replaced a bundle's reply 3, which no longer held the holds | It names the right reply again |

### Runs of version 4

Optimized development builds on one shared 32-core machine, with `--timeout 240`. None timed out.

| Seed | Validators/Byzantine | Duration | Build | Load average | Result |
|---|---|---|---|---|---|
| 1501 | 4/1 | 150 s | b3ec218 | 76 to 89 | Passed |
| 1502 | 7/1 | 180 s | b3ec218 | 74 to 83 | **Failed `evidence`** |
| 1502 | 7/1 | 180 s | With the fixes above | 25 to 28 | Passed |
| 1503 | 4/1, upgrade from 0.3.0 | 180 s | The same | 28 to 31 | Passed |
| 1504 | 7/2 | 180 s | 15f58cf | 6 to 20 | Passed |

In seed 1502 a burst of runs was recorded at height 554, and the ledger published 8 a block. A bundle at height 557 lacked one. The checker is unchanged.
A seed does not fix thread timing, so the second run proves little; `a_bundle_has_every_run_that_was_recorded_by_its_height` forces the case.

## Fifth pass

A model that wrote none of the product compared the six promises of the design, P1 to P9 and the twelve guarantees with the checks.

| Promise | Check before | Added |
|---|---|---|
| A validator catches up before it votes or answers | One test, with an empty disk | `catch_up`, at every restart |
| Heights never fall | Only behind a client, which hides a stale validator | Raw headers too |
| P1, P3, P5 | `correct_payouts`, `honest_bonds` | Floating-point jobs, and a challenger that stops once it has 2f+1 receipts |
| P2, P4, P6 | `liveness`; times only in tests of the ledger | A second owner, endless jobs and a full `general` lane. Still no time |
| P7 | Tests of the ledger | `windows`, with jobs that declare the highest rate |
| P8 | Bonds and fees, but no penalties | `honest_penalties` |
| P9 | Only batches without a verifier | Two verifiers, and with `--verification-blocks` a third that checks nothing |
| Aborts, rule changes, ownership, pain.001 | Tests without faults | `aborts`, `rule_changes`, `authorization`, `bank_files` |

Hostile relays, withheld and false watermarks, clock steps and the upgrade were in the load already. The report now shows that they occurred:
each Byzantine validator's behaviour, the refutations, and the disputes that were open at the activation.

| Question | Options | Choice |
|---|---|---|
| When a validator has voted | Its own status; its signature in a certificate of a later block | Both. A bug in the guard could also falsify the status |
| When it has restarted | The injector's account; a refused connection | Both, because other machines have no injector |
| What excuses a penalty | Any fault of the worker; an outage of half of `base_lease_blocks` | The second. Nearly every minute has some fault |
| The second verifier | Claims signed by the harness; a real watcher in its process | A real one, which also plays and uploads |
| An expired verification deadline | In every run; an option | An option. A short deadline would excuse an unverified job in every run |

### Planted bugs

The unit tests have a new altered history for each new check. These bugs were planted in a temporary build, several to a run.

| Bug | Seed | Failed checks |
|---|--:|---|
| A validator answers while it catches up | 1611 | `catch_up` |
| Two approvals too few change the rules | 1611 | `rule_changes` |
| Duplicates are detected across owners | 1611 | `payment_runs` |
| pain.001 has one cent more | 1611 | `bank_files` |
| An abort records a penalty | 1611 | `honest_penalties` |
| Windows ignore the cap | 1611, 1613 | **None at first**; now `windows` |
| A validator votes before it has executed the final blocks | 1612 | `catch_up` |
| An abort skips a job | 1612 | `aborts` |
| One of several verifiers verifies a job | 1612 | `verification`; `correct_payouts`, `correct_results` and `evidence` for the job that the abort skipped |
| Anyone may act on a batch | 1613 | `authorization`, `payment_runs` |

The copied jobs were shorter than a lease, so the first claim set their deadline and the cap did not matter. They now declare 5 x 10^9 steps. In the same
runs no challenge ever had 2f+1 receipts, because a first attempt reaches three validators. The honest challenger now sends to all.

### Findings

| Finding | Outcome |
|---|---|
| Anyone could turn a bundle into format 1, by changing the version and dropping five replies. It verified at the same height, and showed an exported payment as `payable` | **A defect**, fixed by 1566349. No mutation of single bytes or replies reached it |
| `batch submit` divided by zero on every chain that had not activated version 4, where `watch_cores` is 0. So an upgraded client could not submit during an upgrade | **A defect**, fixed by 68aa60a. `rolling_upgrade.sh` found it, which no test runs. The chaos load submits without a plan, and the fixtures activate at once |
| Seed 1701 failed `honest_fees`: the submitter had earned 1,427.53 too little | **The check was wrong.** In two jobs without a verifier, its challenge came after an honest lease holder's claim, and B2 owes it nothing. Those two shares are about 1,449. The check now follows B2 |

### Loosened tests

| Test | Judgement |
|---|---|
| The search for planted faults, 5,000 seeds (df88695) | 1,000 again. The four faults show at seeds 0, 2, 66 and 236 |
| The night with few jobs, without hoarders (6128b18) | The case is back, with a bound below the original one. The bound of the other nights fails even without hoarders, because one window is ten times the floor |
| `--max-block-gap 120` in the suite | The default of 20 s again. The same run on a machine with 2 cores had a gap of 3.4 s |
| Exports killed at fixed delays | A file size limit now also kills one within its first payment, and the test requires that partial file. A planted direct write fails it |
| The simulated watcher's delay, 11 to 10 blocks | Right: C6 now gives `base_window_blocks` after a claim, not W. With 11, P5 fails, so the test is at the limit |
| The model's `base_window_blocks`, 0 to 1 | Right for the same reason. With 0, P5 fails |
| One late lease in 200 (99abdcf) | 5175361 restores the assertion exactly. It has always exempted the night with 11 workers per core, which suspends 184 times |
| The 56 tests of 0.3.0 whose names are gone | Renamed, or their mechanism or protocol version is gone, or the recordings of version 3 cover them. One was lost, for jobs queued before version 3, and is back |

Every line that was removed from a test between 5175361 and 5c0d391 was read. No limit or timing of a fault test is looser. The tests of deferred replays, upload
pacing and turns, held roots and limits on moves went with their mechanisms. Four tests follow new rules: a flood of 500 sybils is final at once, a decline that would
cost a penalty is refused, one of 8 jobs now reaches the fit executor, and the test of pending runs has 600 instead of 200 because three times as many are published.

### Compatibility

A script ran 144 commands from the manual of 0.3.0: the README, batches, payments, evidence, the model guide, the API, monitoring, accounts and a production
deployment with a validator change and a key rotation. It ran on the new binary alone, with new clients on validators of 0.3.0, and on 0.3.0 with a switch of binaries part-way.
The new one then opened its data directories, keys, configurations, height files, bundles, payment files and a half-approved validator proposal.

- No command, option, CSV column, JSON field or metric of those outputs is lost. Of 452 options, the default of `--game-blocks` changed.
- A repeated pain.001 file has the same identifiers and amounts, but other bytes: it follows the SEPA rules.
- On a test network a repeated CSV file has the column `notice`, so the export refuses to replace the file of 0.3.0. On a production chain it is identical.
- The Python example, `demo` and small versions of the benchmarks' commands run.
- 52 of the 57 Python tests of 0.3.0 pass. Two use `/v1/turns`, and one compares the new column `executions` with local execution. Two pay the jobs of earlier tests again, which
  are now duplicates, and pass alone. The changelog has the steps for the endpoint and the duplicates.

### Runs

Optimized development builds, with `--timeout 240`. *Shared* is a 32-core machine at load averages of 70 to 450. *Idle* has 4 cores.

| Seed | Validators/Byzantine | Duration | Machine | Option | Result |
|--:|---|--:|---|---|---|
| 1601 | 4/1 | 100 s | Shared | | Passed, with only 6 batches: a killed validator and the equivocator left no quorum for 60 s |
| 1602 | 4/0 | 180 s | Shared | Upgrade | Passed; 43 disputes at the activation |
| 1603 | 7/1 | 150 s | Shared | Verification deadline | Passed |
| 1604 | 4/0 | 60 s | Shared | | Passed |
| 1605 | 7/2 | 240 s | Idle | | Passed |
| 1606 | 7/1 | 240 s | Idle | Upgrade | Passed; 5 disputes at the activation |
| 1 | 4/0 | 80 s | 2 cores | The suite's | Passed |
| 1607 | 7/1 | 150 s | Shared | Upgrade | Passed |
| 1608 | 4/0 | 150 s | Shared | Retention | Passed |
| 1701 | 8/1 | 200 s | 11 machines | | **Failed `honest_fees`**, wrongly |
| 1702 | 8/1 | 200 s | The same | Upgrade | Passed; 53 disputes at the activation |

Seeds 1701 and 1702 were two networks on the same 8 validator and 2 worker machines, in two sites 60 ms apart, with a client machine each. The timetable had three
power losses on all validators, one on all workers and one on a single validator, a wiped disk, a partition between the sites, a paused machine and a clock that was an
hour ahead for 30 s. Network 1702 started on 0.3.0. Seven validators were upgraded between the first two power losses, and the eighth at the second.

`rolling_upgrade.sh` **failed** on 56a4609 with the division by zero, and passed on 68aa60a.

### Final runs on 5c0d391

Optimized development builds, four or five at a time on the shared machine, for 240 s with `--timeout 240`. All passed at the first attempt, as did
`rolling_upgrade.sh`. The three runs of the manual's commands had only the differences above.

| Validators/Byzantine: seeds | Option |
|---|---|
| 4/0: 1801; 4/1: 1809; 7/1: 1802; 7/2: 1803; 10/2: 1808 | |
| 4/0: 1804; 7/1: 1805 | Upgrade from 0.3.0 |
| 7/1: 1806 | Retention of 300 blocks |
| 4/0: 1807 | Verification deadline of 300 blocks |

They had 222 faults, 1,700 clock steps, 658 batches, 81 aborts, 131 rule changes, 620 pain.001 files, 1,616 refutations,
51 challenges that relied on receipts, and 37 kills of all validators mid-dispute. The two activations met 35 and 34 open disputes. No honest executor paid a
penalty. The runs ended 86 to 146 s after healing, and the longest gap between blocks was 7.9 s.

The release build then ran for 280 s on separate machines. All five runs passed at the first attempt.

| Seed | Validators/Byzantine | Machines | Option | Ended after the load |
|--:|---|---|---|--:|
| 1811 | 4/0 | One, idle | | 88 s |
| 1812 | 7/2 | One, idle | | 88 s |
| 1813 | 7/1 | One, idle | Upgrade; 94 disputes at the activation | 89 s |
| 1901 | 8/1 | 11 | | 237 s |
| 1902 | 8/1 | 11 | Upgrade; 54 disputes at the activation | 136 s |

Seeds 1901 and 1902 had the timetable of 1701, and then a validator's machine was destroyed and replaced. They had 116 and 105 batches, 12 validator changes each, and no
penalty of an honest executor. Seed 1901 came within 3 s of the timeout. Every job was exported and downloaded after 92 s; the harness then took 141 s to read three
accounts' statements, one batch at a time and with 12 failed or cancelled attempts. A longer run on such a network needs a larger `--timeout`.

## Sixth pass: protocol version 6

A model that wrote none of the product listed the promises, recorded real processes under faults, and read the code behind each new promise.
Its checker is a Python program outside this repository. It shares no code with `bench chaos`: it recomputes each payout and result, each Merkle
root and page hash, and reads the archive with its own decoder. Only the `gerdt` client verifies BLS signatures.

### Promises

| Promise | Check |
|---|---|
| Final outcomes never change, and all nodes agree (1) | Headers, state roots and settlements from every honest validator, the follower, reports and bundles |
| A verified or challenged outcome is right, and no honest bond is lost (2) | The checker's own computation, beside three lying executors. Some batches have only `gerdt watch`, which is killed after its receipts |
| Saved writes survive (3) | Each confirmed batch, transfer and claim is in every later state |
| Heights never fall, and a restarted node catches up first (4) | Per client and per process, also through the follower |
| Nothing finalizes without a quorum, and a retry applies once (5) | No block or write within an outage; killed and concurrent transfers and submissions |
| Every job settles, and blocks resume within 20 s (6) | Also when the quorum needs a validator that must first sync |
| Each key is paid what it is owed, or its excess is recoverable (7) | All files of an event, less the bank's rejections. Retries and corrections of archived nights race with holds and killed exports |
| A stored result survives f lost disks and every change (8) | Downloads without recomputation. A validator that reports `complete` is asked, alone, for its shards |
| Money is conserved (9) | Every account, in every tenth reply |
| Bundles and receipts verify, and altered ones do not (10) | Also for archived batches, and through the follower |
| A3: live and archived rows are complete, and a liar's claims stay | The union of both, in every reply |
| A4: `complete` means every page | That node alone is asked for each page up to the stated height |
| A4: without a page, an export fails | All pages are deleted on all validators, and then restored on one |
| A follower can become a validator with its data | Half of the added validators first run as followers |
| C11: the members of a group succeed or fail separately | Only indirectly: nights of 2,000 jobs settle beside batches that are aborted meanwhile |

### Method

One run has three networks at once, and takes about six minutes. The first two have 190 s of load and faults.

| Network | Faults |
|---|---|
| 4 validators, which seal a job 120 blocks after its finality | Validator changes, rolling wipes, rollbacks, deleted shards, deleted and damaged pages, pauses, partitions and kills of all |
| 7 validators with a Byzantine one, on which nothing expires | The same without rolling wipes, and rule changes and issuances |
| 4 validators and a night of 30,000 jobs with policies, which seals the payment indexes | A rolling wipe and the loss of all pages. Copies, a retry, a next night and returns must then pay exactly what is owed |

Workers and the follower of the first two are killed, paused and wiped throughout. The next disk is lost as soon as the last validator reports `complete`.
After a run has passed, 15 or 16 bugs are planted in each of those two histories, such as a fork, a lost row, page or shard, and a second payment. Each failed its check.

### Runs

Release builds, on a shared machine of 32 cores with a load of 35 to 110.

| Seed | Commit | Outcome |
|--:|---|---|
| 1 | cce9042f | Three runs failed in the checker itself: a `nan` in its inputs, a repeated export of a rejected file, a verifier's standing bond, receipts of aborted jobs, a reply above the size limit, and an export before the validators listened |
| 2 | cce9042f | Passed, without the third network |
| 3, 4 | 6599bf6f | Passed |
| 5, 6 | 5528b56f | Passed. From seed 6 on, a `gerdt watch` that runs to its end must also have left no wrong outcome |
| 7, 8 | 458ac0ea | Passed |

Seeds 2 to 8 had 35 validator changes, 95 state syncs, 86,804 jobs and 69,423 payments on the first two networks. The longest gap between blocks was 6.0 s.
4 lies that nobody had challenged settled as unverified, in batches without a verifier (P9).

### Findings

The runs found no defect. Reading found these.

| Finding | Outcome |
|---|---|
| A validator change cleared pending acknowledgements, but the signed transactions stayed valid. After a change from 7 validators to 4, one that was pending or sent again stood for two shards, of which its signer had one. Three of them stored an encoding that one faulty holder could make unreadable | **Could lose data.** Clearing now raises the holder's generation (R13). The random adversary had both changes and repeated acknowledgements, but did not track which shards a validator held. It does now, and fails at seed 13 without the fix |
| `Client::submit_transactions` took a void claim of a verifier's barred key as the outcome of its next key's claim: saved, or refused for good | Fixed. No worker or command sends claims that way |
| The guarantees named three tests that no longer exist, the recovery guide described placeholder jobs, and `--allow-data-loss` did not mention the archive | Corrected |

The set's index in each acknowledgement would also fix the first. It was not built: it changes a transaction's format, and would void the acknowledgements of holders that keep their shards.

Two suspected stalls were wrong guesses. Each has tests now, which fail without the mechanism.

| Suspicion | Why it cannot stall |
|---|---|
| A validator sends no acknowledgement while one is pending, and that one has no expiry | A valid one is offered to each leader until it is included. One that a block has made invalid leaves the mempool 8 blocks later |
| The window of pending chunks shrinks with each late receipt | It never falls below 24, and a chunk returns its permit on every outcome |

This pass did not cover void claims on processes, the migration, datasets beyond one data file, real bank formats, or a power loss.

## Not covered

The chaos load has no issuance, independent watcher, hoarder or full `claim` lane, and measures no job's delay; each has its own tests. Kills overlap with block
pruning only by chance. An outage restarts the measurement of a gap. Expiry and key rotations were not run under faults on separate machines, and no network had over
11 validators.
