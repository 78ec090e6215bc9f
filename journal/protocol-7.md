# Protocol version 7 on the rows of version 6

**Problem.** About a dozen fixes change ledger rules, and one changes the guest runtime. A chain must take them without stopping, and a validator that has
upgraded must execute exactly what release 0.6.0 does until a quorum has. `PROTOCOL_VERSION` also meant "has the live rows" in many places, so raising it
would have sent every released chain to the frozen rules.

## Where the two rule sets live

| Option | Cost | Verdict |
|---|---|---|
| Freeze the ledger again, and migrate ([migration](migration.md)) | A second frozen crate, 503 answers until the activation, and every old client stops | No row needs converting |
| Compare versions wherever a rule differs | The tree before 0.6.0 had 116 comparisons ([one-rule-set](one-rule-set.md)) | Nobody could list the differences |
| Named predicates in `version.rs`, and `LIVE_ROW_VERSION` for the layout | One read of the version per block | **Chosen** |

The recordings keep the predicates honest: 110,535 blocks from 474 chains of the release's own ledger tests, with 35 kinds of action,
replay in 7 s. They hash each block's writes and not only the state, because every write wakes the clients that follow its key.
The first harvest had no vote or key proposal, because those tests never end a block. Random ones were appended to the chains that have payment runs.

## The grace period without a migration

An old `gerdt watch` exits at the first batch of machine 5, and then protects no stored job either. So stored jobs need the hour too.

| Option | Why not |
|---|---|
| Hold the window timers until the period ends | Rows would show deadlines that have passed, and an hour's windows would close in one block, before a restarted watcher has executed anything |
| Add the hour when a timer fires within the period | A deadline one block after the period gets nothing |
| Admit only machine 4 during the period | A watcher that is not upgraded by then exits with no time left for its stored jobs |
| Postpone every job in the activation block | Its size would grow with the state: 400,000 jobs in a catastrophe |
| **Postpone 4,096 jobs per block, and fire no timer until that has ended** | Timers are late by 10 blocks for a night of 40,000 jobs. A deadline may always expire late |

The first draft postponed only open windows. But a change of the leading trace reopens an expired window for W blocks, which could end within the
period. So every window opens again, as in the migration.

## Machine 5

- **Commitments.** The runtime is part of the image, so each program needs a second commitment. `Programs` keeps machine 4's, which old clients read.
  A cursor adds machine 5's for four stored programs per block. Uploading them again was rejected: a second upload by the same account writes the rows of the published chunks.
  A client that finds no such commitment submits machine 4, which happens before the activation and for a few blocks after it.
- **Old watchers.** Release 0.6.0 runs any machine version above 3 as 4. The `Batches` row of machine 5 ends with four more bytes, so that release fails
  to decode it. Every process must read that row to learn a job's machine. A change of `BatchSpec` would have changed which transactions decode under version 6.
  The ledger does not check the tag of a trace, as it does for machine 3: no released binary can get as far as computing one.
- **Witnesses.** Release 0.6.0 cannot decode a witness of machine 5, and two colluding players can make one valid. Under version 6 the ledger refuses it, and
  a validator refuses a block that has one.
- **Cost.** Completing an upload computes two commitments. Its fee and its estimated time are unchanged, because validators of both releases must agree on them.

## Checked on real processes

`rolling_activation.sh` upgrades a devnet of release 0.6.0 one validator at a time, during 600 jobs with two liars. With one and with two validators upgraded, the old ones refused
the activation and jobs kept settling. The old executors, watcher and `gerdt watch` continued under version 7, and lost no bond. Its first version had no dispute at the
activation, because the liars had been excluded during an earlier batch. It now starts each liar where its lies are needed: 169 jobs had proven fraud.

At the first batch of machine 5, the old `gerdt watch` exited with `the certified state is incompatible with this binary`, after it had confirmed all 620 earlier jobs. Its account lost nothing.
`rolling_upgrade.sh` passes from release 0.5.0.
