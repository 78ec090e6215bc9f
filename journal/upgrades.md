# Changing the rules of a running chain

Release 0.1.0 had one protocol version, in the genesis, which the chain id covers. Any change to what the ledger
writes would give old blocks other state roots. Validators are rivals who restart at different times and executed
heights, so the switch must be a fact of the chain, and the 0.1.0 binary cannot be taught anything.

## Options

Only the last was built. The others were rejected on reading 0.1.0's code.

| Option | Result |
|---|---|
| An activation height in each configuration | Needs agreement outside the chain, and one wrong number diverges a node |
| Another peer namespace, so that versions refuse each other | The chain halts from the (f+1)th upgrade to the (2f+1)th |
| A new signal transaction, tallied to 2f+1 | 0.1.0 cannot decode its block, so no signal is final until 2f+1 have upgraded anyway |
| Signals encoded as old transactions that the ledger refuses | No view is lost, but 0.1.0 executes past the switch and commits a wrong state |
| One activation block that old binaries cannot vote for | The votes are the tally: no table, no command. A failed attempt costs a view timeout |

Retrying at one proposal in 64 bounds the lost views at about 1% with 2f upgraded (computed). The price is that the
chain switches at exactly 2f+1, and has no spare validator until the rest follow. Waiting for more would let one
faulty validator veto an upgrade.

## Wrong guesses

- "0.1.0 simply stalls at the block that it cannot decode." Its sync code shows otherwise: 64 blocks later it would
  fetch a version-2 state and apply version-1 rules to it. Its offer request is now answered only on version 1.
  Later binaries check the version of every state, so they need no such filter.
- "Clients should refuse a later version." A watcher that exits at the switch would let a false claim become final,
  and an executor would abandon its games. They continue until a row fails to decode.
- A migration hook at activation was written first, and removed unused: the new rules accept the old rows.
  Version 3 does need one, for results that nobody owes. It visits 256 jobs per block instead of all in one.
- The first fixture (133 KiB) had only a state log, so it would have missed a change to the page format. Wiping a
  validator at height 200 gave no page files either. At 400, when peers have pruned their first blocks, it syncs,
  which writes them (193 KiB).

## Trials

Four validator processes on one busy machine, killed and restarted with the new binary one at a time.

| Trial | Result |
|---|---|
| 0.1.0 to version 2, during 500 jobs with a liar and 0.1.0 workers (two runs) | 4 failed attempts, then the switch within 6 s of the third restart, with over 120 jobs unsettled. The fourth stayed at the switch for about 150 blocks and caught up within 6 s of its upgrade. All payouts equal `run-local`, 139 and 131 false claims eliminated, no honest penalty, every result downloadable |
| Version 2 to a build with `PROTOCOL_VERSION = 3` | The old validator refused 4 activation blocks, exited at the final one naming both versions, and continued from its data directory under the new build |
| 0.1.0 and 0.2.0 to version 3 with `rolling_upgrade.sh`, two runs each (the last at 8b7a7e7): old workers and client, a liar and a withholder | The version changed at the third restart. All 200 payouts equal `run-local` and every result is downloadable. That includes 40 that the old rules had left with only the withholder, which the old watcher stored after the switch |

Not tried: 100 validators, or a switch beside a validator change.

## From version 3 to version 4

The rules of versions 1 and 2 are deleted. Version 3 still reads their rows: the timer height of a version 1 encoding,
the queue key of a job that was added before version 3, and the cursor of an unfinished sweep.

Where to refuse an earlier state:

| Option | Outcome |
|---|---|
| In `load_protocol_version` | Rejected. The genesis state of an old chain has version 1 for ever, so no validator could join or recover from a lost disk |
| In `BlockExecutor::new` | Rejected. The mempool uses it, so one gossiped transaction would stop a validator that waits for its state sync |
| In `apply_block`, and at start for a state above height 0 | Chosen. With an empty `data_dir` on such a genesis, final blocks wait for a state sync. The fixture tests wipe a validator for this |

Running 0.3.0 beside the new binary found four faults:

- A new worker that had registered for machine version 1 before the activation never got a job of version 2. It now
  watches for the activation, but only after such a registration, so other workers' polls stay as they are.
- `bench chaos --upgrade-from` did not start: a new field of `--behavior` was written with its default.
- Before the activation, `batch submit` paid for the upload of a machine 2 program, which the ledger then discarded with
  advice about compiler flags. It now refuses first, and names the version.
- After the activation, 0.3.0's `payment list` printed `payable` for payments that a new run had exported, and its
  evidence bundle said "in no run", which the new binary then verified. The first plan was an upgrade step in the
  changelog, but that leaves a wrong answer. A run now also writes one row that 0.3.0 reads and cannot decode. In the old
  table of runs, every reader would have had to skip it; as a decision on an index that no job has, none does.

| Trial from 0.3.0, on one busy machine | Result |
|---|---|
| `rolling_upgrade.sh`, two runs: one new executor before the validators, clients of both releases | The version changed at the third restart. All 200 payouts equal `run-local`, every result is downloadable, and the new executor then ran a machine 2 job |
| `bench chaos --upgrade-from`, first run | No wrong, stuck or slashed job. `payment_runs` failed 3 times, with a checker that still expected both copies of a resubmitted job to be paid |
| The same, with the checker that knows duplicates, two seeds | Every check passed |
| The JSON of 19 commands, `/v1/status` and the metric names, on a devnet of each release | Only the `selected` events of games are gone |

## Small-order keys

ZIP 215 accepts the signature (R = identity, s = 0) for each of the 14 encodings of a small-order point, on any
message; a test forges all 14. The all-zero key is one, and the ledger's own tests used it as the submitter.
Refusing them in signature verification would change which old blocks are valid, so the ledger refuses them from
version 2 on, by comparing 7 coordinates. It refuses them as signers too, because a worker key that was authorized
under version 1 could otherwise still lose its account's funds.
