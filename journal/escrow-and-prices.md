# Cancellation, transfers and the price of a replay

## Cancelling a partial batch

A batch escrows its total limit before its jobs arrive, and chunks arrive in any order.

| Option | Verdict |
|---|---|
| Delete its jobs | An owner could evade a payout by holding back the last job |
| A `cancelled` flag, with gaps in the indexes | Reports and payment identifiers equate a row's position with its index. One reader that forgot the gaps would hold or identify the wrong payment |
| Truncate `job_count`, after the client fills gaps with jobs of limit 0 | Chosen. A cancelled batch is an ordinary complete batch, so no reader changed |

The first version failed when it followed a killed submission of 40,000 jobs: chunks that were still in mempools opened new gaps.
The client now repeats until they have landed.

## Transfers that are safe to repeat

Saving the signed transaction in a local file fails from a second machine, and its receipt is pruned 4,096 blocks after its
expiry. The ledger instead keeps each transfer under a name that its sender chooses. The same rows make the statement.

## The price of a whole replay

35 self-disputed jobs of 40 minutes take a night's whole-replay capacity. The figures are computed for 100 validators.

| Option | Cost of that attack | Bond of a 20-minute job | Its fee | Bond of a 5-second job |
|---|--:|--:|--:|--:|
| Before | 9,380 | 268 | 1 | 110 |
| `min_bond` x 100 | about 180,000 | 10,010 | 1 | 10,010 |
| `steps_per_minor_unit` / 10 | 93,800 | 2,680 | 10 | 110 |
| A separate replay price, x 10 (chosen) | 93,800 | 2,680 | 1 | 110 |
| The same, x 100 | 938,000 | 26,800 | 1 | 268 |

A higher floor is half wasted, because an attacker on both sides collects the winner's share. The replay price burdens only long
jobs, and at x 10 changes nothing above a limit of 258,000. At x 100 a verifier would need 1.07 billion to fund a night. The
attack delays only jobs whose honest workers have all died, which does not justify that.

## Funds for a submission

`batch submit` counted only its `AddJobs` transactions, at the minimum fee. Reading it against the ledger showed four faults. The program,
the data file and `CreateBatch` were not counted. The data file was paid for before the check. The account's own watchers could bond the
balance that later jobs needed. And a concurrent submission's escrow could look like a lack of funds.

| Option | Verdict |
|---|---|
| Escrow all fees at `CreateBatch` | Changes a stored struct, and transaction fees are not known in advance |
| Require fees at their cap, 1,024 times the minimum | Refuses submissions that would succeed, and does not stop the bonds |
| Require the complete minimum, warn below the cap, and wait out bonds and raised fees | Chosen. A submission that still runs out names the amount that completes it |

On a devnet, with 400 jobs of 60 kB that need 740.47 and a balance of 789.99, release 0.2.0 stopped half-way with 300.03 in its watchers'
bonds. The new client waited three times and finished in 22 s. But raised fees had left 99.28, less than one bond, so it now warns of that too.

That submission raises its own fee: the account paid 647 to 768 in three runs, against a minimum of about 240. Pacing inputs at the lane's
reserved 256 KiB per block cut that only to 370 to 390, and took 24 s instead of 10 (busy machine). It was not kept.
