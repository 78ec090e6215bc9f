# Ledger money and bank money

## Problem

A payout moved from its batch's escrow to a row for the beneficiary, who has no key. The bank then paid it again, from the
payment file. The supply was fixed, so every night took its payouts from the treasury for good. The deployment example
created 10^9, and 40,000 limits of up to 10^6 need up to 4 x 10^10 in escrow: it could not start one night.

`account statement --totals` omitted the genesis balance, escrow, payouts and execution fees. An owner's statement left
4,863,563.40 unexplained.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A larger genesis | Postpones the end, and helps no existing chain |
| Keys for beneficiaries | Every policyholder would need software, and the bank still has to pay |
| No escrow of limits | Bonds grow with the limit, so an owner without funds could lock its verifiers' and executors' money for free |
| Return the payout when a run covers it | Held, unverified and duplicate payouts would stay locked, and a run does not know its total |
| Give burned money to the treasury | The treasury usually owns the batches, so its fees and half of its own slashed bonds would come back |
| Return the limit at finality, and let 2f+1 validators issue money | Chosen |

Each half is needed. Returning the limit removes the large loss: a ledger test settles six nights with funds for less than
two payouts. Issuance replaces what is burned, and is the only way to fund a chain whose genesis is too small. It gives
validators no new power, because 2f+1 of them can already certify any state.

## Migration

Activation returns each owner's earlier payouts. It sums the batches, which are few, and not the beneficiaries' rows, which
can be millions. Those rows stay as history, and settlement no longer writes one per job.

## Statements

The ledger and the client share one function that builds a statement. Escrow is read from the batches, so the only new
total is the execution fee of final jobs: one row per owner.

A transfer without an id has no record. Totals for those would double the rows that such a transfer writes, for an action that
no command sends. So the statement shows their net as a remainder. A remainder can hide an error, which is why the tests
require it to be zero, after every block of the random adversary and during disputes on a running cluster.

Earlier versions did not record execution fees. Activation takes each owner's remainder as its total.
