# The schemas of jobs, payments and the archive

Grouped transactions, the archive, datasets, corrections and the migration all read the same rows. This entry fixes their shape first, so
that none rewrites another. It is a design on paper: the figures are sizes by calculation, or those of release 0.5.0.

## Problem

A settled job keeps 1,370 bytes in the live state, and costs 21 changed rows. A year of 40,000 jobs a night is therefore 20 GB that every
validator must hold before it votes. A catastrophe has 400,000 jobs that share one model and one dataset.

## Rules for every schema

- `Header`, `Genesis`, `Parameters`, the transaction envelope, `Claim` and `ExtendWindow` never change: certificates, chain ids and saved
  challenges cover their bytes. New parameters go into the row `ProtocolParameters`.
- An action's tag and a table's id are never reused.
- A field enters a row together with the feature that reads it.

## Jobs

| Level | Holds | Why there |
|---|---|---|
| Model, named by its hash | The ELF file and the owner's declarations. Later its environment, output files and payout routine | It is part of the initial state, so workers, replays and evidence fetch and check it as they do a program |
| Batch | Owner, verifiers, rates, whether it was cancelled or aborted. Later its dataset, priority and table of payers | One row for 400,000 jobs |
| Job | Id, beneficiary, limit, model, steps, memory and input. Later its arguments, priority, payer index and policy | Only what differs between rows of a jobs file |
| Job state | One stage, the claims that count, and the leases | Deleted when the job is archived |

| Where declarations go | Cost | Verdict |
|---|---|---|
| In each job | Every optional path is repeated in 400,000 rows | Rejected |
| In the batch | A job's initial hash then needs the batch's row, in the ledger, workers, replays and evidence | Rejected |
| In the model | A changed declaration uploads the program again | Chosen: declarations change about as often as the program |

A transaction that names many jobs applies one function per member, and a refused member affects no other.

## Payments

[The payment log](payment-log.md) has the schema. It reads jobs through one query, so the archive replaces one function.

## The archive

This proposal was not built. [The archive](archive.md) holds raw rows instead, and answers the open question below.

A batch's jobs have dense indexes, which gives completeness for free: a root and a job count prove that no job was omitted.

| Part | Content |
|---|---|
| Archived job | Its specification, status, settlement, execution count, and each liar with the kind of evidence |
| Page | 256 consecutive archived jobs. It is sealed when their uploads and fees are resolved and their retention has passed; its live rows are then deleted |
| Live row of an open batch | One hash per sealed page |
| Live row of an archived batch | One root over its job pages, its pages of sorted id hashes, and the chunks of its payment runs |

- The sorted id pages prove that a batch lacks an id. They are copied from `JobNames`, which is already in that order.
- Pages are stored by hash outside the state tree. Validators repair them from peers, and a handover waits for them. A validator votes
  without them, and answers for no page that it lacks.
- An export or evidence refuses without a proof for every page.

| Option | Live state per settled job | Verdict |
|---|--:|---|
| Keep the rows | 1,370 bytes | Rejected |
| Append each job to one log when it settles | None | Rejected: a batch's jobs are scattered, so completeness needs a second index |
| Seal a whole batch at once | None at the end | Rejected: one stuck job keeps 400,000 live, and sealing needs its own budget |
| Seal pages by index | 32 bytes per 256 jobs, then per batch | Chosen: one stuck job keeps 255 others |

## Open question

`PaidKeys` gains a row for each new job id and each new content, so it grows by up to 14.6 million rows a year in the live state. It must
prove absence, so it cannot simply move into pages. The candidates are one row per bucket of keys, and sorted runs of keys in the archive
that are merged by size. The aged ledger of the catastrophe's benchmark will decide.
