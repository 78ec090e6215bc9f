# Migrating a released chain to one rule set

## Problem

Three releases have stored chains of protocol versions 3, 4 and 5, and the live ledger has only version 6. A stopped disk can hold final blocks that it has
not executed, a dispute in progress, a half-checked payment run, and a challenge whose sender is dead. A year of nights is 14.6 million jobs.

## How rows are converted

| Option | Cost | Verdict |
|---|---|---|
| Convert a row when it is first read | No pause, but every live read needs both layouts for good | Rejected: those are the 116 version branches again |
| Convert everything in the activation block | One block of 14.6 million jobs | Rejected: minutes without a block, and its writes in memory |
| One migration per old version | Three sets of steps | Rejected: the frozen rules already take versions 3 and 4 to 5, so the activation block runs that first |
| A page of one table per block, with the cursor in the state | 19 blocks, and the pages below | Chosen: a restart and a state sync need no code |

Steps read old rows from the state before their block, and write through the live ledger's own functions. Live rows changed in at least five commits while
this was built. Struct literals broke the build each time, and a test decodes every row of the tables that have no step.

Reviews and checks of payment runs in progress have no live form. Empty blocks under version 5 finish them before the first step.

| State, in a store on disk | Rows | Jobs per block | Blocks | Time in them | Mean and slowest page of jobs |
|---|--:|--:|--:|--:|--:|
| Version 5, 11 nights of 40,000 jobs | 3.4 million | 2,048 | 351 | 21 s | 53 ms, 94 ms |
| Version 5, 26 nights | 8.2 million | 4,096 | 465 | 46 s | 115 ms, 247 ms |
| Version 3, 11 nights | 2.3 million | 4,096 | 173 | 14 s | 95 ms, 191 ms |

Each is one run of `measure_the_migration_of_many_nights` in a release build, at a load of 50 to 90 on 32 cores. The jobs have no results. A page of 4,096 fits
a block of 400 ms, so the blocks and not the work set the duration. A third of them delete version 5's index of paid jobs. The slowest block, 1.5 s, was version 5's own
check of a pending run.

## Bonds

| Option | Result |
|---|---|
| Refund each cause: deposits, lease bonds on time and late, held penalties, reclaimed amounts | Five rules, and a missed one locks money for good |
| Return all of `bonded`, then lock each standing claim again | Chosen: one rule, and `bonded` is right by construction |

The first plan posted each watcher key's `verifier_bond` from its account's balance. That can take the funds of a challenge that validators have saved
for the same account, and a partial bond would stay partial for good, because a key follows a raised bond only if it can. Now no balance ever falls, and a key
posts its bond when it registers. A saved challenge that counted on reclaiming confirmations is funded because those bonds return.

## Deadlines

Watermarks resume at the current height, so every old deadline would expire in one block. Shifting deadlines by the pause assumes that a watcher keeps its
executions over an upgrade. Admitting each job again assumes nothing, and costs at most one more night's window. That pass comes last and has a fixed
number of rows per block, so it knows the height at which the migration ends.

A restart makes a saved extension obsolete. It gives more time than any extension, but the 16th also buys a whole replay, so a job with 15 gets that replay.

A watcher of release 0.4.0 runs a job of machine version 3 on version 2, and version 5 took its claim for a purchase of the replay. The first live rules lacked that
rule. They admitted a saved one as a claim whose first segment is wrong, so it lost its bond and the lie that it had found could settle.

| Option | Verdict |
|---|---|
| Refuse such a claim | Keeps the bond, but loses a challenge that has its receipts |
| The migration requests a replay of every open job of version 3 | The migration cannot see the validators' saved transactions, so a whole night would be replayed |
| Keep the rule for the jobs of version 3, which only a migrated chain has | Chosen: 35 lines, and no row is read on other chains |

## Payments

An old run is a range of heights, so its payments follow from the jobs. Visiting a batch once per run would cost runs x jobs. Runs instead get their
sequence numbers first, in order of time, and one pass over the jobs fills their lists.

The live rules let an event's name answer for all older batches. The old ones did not after a late declaration, or after a run had excluded the job.
Such a job would have become payable, so it is held.

## Old blocks and old binaries

The live types cannot decode an old block. Consensus now checks a block's hash on its bytes, and passes undecodable transactions on for the application to judge.

No single row is decoded by every old poll: a daemon polls only rows under its own key. So each worker's row stays, in a layout that no release decodes. An old
`gerdt watch` fails at its next batch or job.

## Trials with the released binaries

| Trial | Result |
|---|---|
| `rolling_upgrade.sh` from each release: 300 jobs, two liars | Every payout equals the release's own, and none is paid twice. Old daemons, `gerdt watch` and clients exit with `upgrade gerdt` |
| Jobs that settled in 10 s with two of four validators upgraded | None under version 4. 41 under version 3, whose two old leaders still set `drained` |
| `bench chaos --upgrade-from`: 0.5.0 with seed 8101, and 0.3.0 with seed 8102 and 7 validators | The first passed. The second failed `payment_runs` twice, because the checker did not know that a hold covers a job's copies, and passed with that rule. The faults start only after the migration |
| A paid batch of 0.5.0 with 1,200 jobs is migrated and archived, and a validator is wiped | The report, the payment file and the payment list stay the same |

## Wrong guesses

- Subtracting a cancelled debt from old penalties would rewrite statements that were right. It is `unrecorded_in`.
- Deleting `Workers` would have left old daemons retrying for ever.
- Lowering reclaimed bonds claim by claim would have left a saved challenge without funds.
- A new field of `JobSpec` changed the digest of a batch's jobs, so every migrated batch counted as cancelled. The rolling upgrade showed it.
