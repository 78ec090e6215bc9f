# A receipt for one payout

## Problem

A beneficiary needed the batch's bundle, with everyone's inputs, to check one payout. A transcript of single-row queries seemed to be enough. Reading what those replies hold showed four leaks:

| Part | What it reveals |
|---|---|
| The neighbors of a range proof | Their keys and value hashes. Beside `JobNames` that is the hash of another job's id, and beside a table's first row a key of another table |
| The row of `Batches` | `total_limit` and `total_payout`. In a batch of two, those give the other job's exactly |
| A page of the archive | Up to 2,048 whole rows: its hash is over its bytes |
| The settled-batch check | Nothing, but it makes one stuck job withhold every receipt |

## Live rows

Presence needs no neighbor. `RangeProof::prune_to_row` replaces each by its leaf hash and merges pruned siblings. The existing verifier accepts the result for a single key, so there is no
second proof type and no new endpoint. `BatchNames` ties the batch's number to its owner and id, and the specification has the job's id, so `Batches` and `JobNames` are not needed.

## Archived rows

| Option | Cost | Verdict |
|---|---|---|
| Include the page | Up to 256 KiB of other jobs | Rejected |
| A BLAKE3 slice of the page | Chunks of 1 KiB, which hold several rows | Rejected |
| Name each page by the Merkle root of its rows | Three hashes per row on every read and repair. An export can read 15 million rows of `PaidKeys` | Rejected |
| f+1 validators sign each receipt | 34 signatures of 64 bytes at 100 validators, an endpoint, and no hash of a neighbor at all. But f+1 old keys could forge it, where a certificate needs 2f+1 | Rejected |
| A Merkle root in the references of `Jobs` and `JobSpecs` | 33 bytes per page, and three hashes per row once, at sealing | Chosen |

These costs are counted, not timed. Readers of whole pages never check `row_root`: the state root covers it.

## What remains

A Merkle path has the hash of the adjacent row, which confirms a guess of that whole row. Only a secret salt per job would prevent that. A random beneficiary reference is such a salt, and costs
the ledger nothing, so the guide says so instead.

The payment is left out, because a run's chunk lists other jobs' payments in one row. The output says what is not proven, and `--payments` fails.
