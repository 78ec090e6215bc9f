# The payment log

## Problem

Up to protocol version 5 a run was a range of heights, and the ledger decided over the next blocks which jobs in it another batch had
paid. That took five fingerprints per job, frozen holds, re-indexing after each declaration, and rules for batches that changed their
event meanwhile: 2,440 lines and 62 bugs. It still could not pay the difference of a correction, because it knew only *whether* a job
was paid. It withheld a second flood with an equal reading in silence, and it did not know the accounts of a run.

The cause was that the exporter did not choose the run's content, so every race had to be decided inside block execution.

## Schema

A payment's key is (owner, event, job id). A run pays what is owed under a key, less what has been instructed.

| Table | Key | Value |
|---|---|---|
| `PaymentLogs` | owner | The latest sequence number, and the run whose chunks are arriving |
| `PaymentEntries` | batch, sequence | Height and entry: a declaration, a hold or release, a run, or a run's accounts |
| `RunPayments` | batch, sequence, chunk | Up to 512 of (job index, amount, is additional) |
| `DeclaredBatches` | owner, hash of a declaration's target, batch | Nothing. It finds the batches of an event |
| `PaidKeys` | owner, 12 bytes, sequence | The first run that has paid a job id, or a job's content |

- Every action names the owner's previous sequence number, and the ledger refuses any other. Beyond that it checks ownership, sizes,
  and that a run knows whether its batch is aborted. Everything else is the crate `payments`, which does no I/O.
- Entries are never changed. A reader takes the sequence number first and ignores later entries, so a read of many pages is one snapshot.
- `StartRun` takes a sequence number and carries the first chunk. The last missing chunk takes the next number and writes the entry.
  Any other entry in between ends the half-sent run. Its chunks and index rows then name an entry that is no run, and count for nothing.
- An event is the set of batches that declarations connect. Nothing stores it, so a declaration moves a key's history without a write.
- What is owed is the payout of the event's newest correction of the job, or else that of any attempt.
- A run's header has its unit, the digest of its payments, and the digests of the accounts in its files. A file that is first written
  later adds its digest in an entry of its own.

## One rule per key

The first version judged a job against the payments of its key alone. A zero is never paid and a failure has no amount, so both were invisible
to other batches. That gave five wrong answers, each reproduced by a test.

| Case | Was | Is |
|---|---|---|
| An unverified 10.00 is released, and its retry has verified 0.00 | Paid 10.00 | Both are ambiguous |
| A correction fails, and its original is unpaid | Both exports exit with 0 | Both exit with 3 |
| An aborted batch with a new reading after a correction is released | Superseded in silence | Ambiguous |
| A held job is corrected | The correction pays | It is held |
| A correction changes the beneficiary | The new one's row shows the recoverable amount | The former one's does |

A flag for "this zero may contradict a payment" had fixed one such case, and missed these. Now each key has attempts, of which some are results.
Results of one version must agree, the newest says what is owed, and a key is open until that is paid or held. The cost is that an export reads
every batch of its event, where it read only those that had paid.

A failed job could instead have withdrawn its correction. The original would then pay for a reading that its owner has called wrong.

## The index

Two questions look beyond the event: has any run paid this job id, and has any paid exactly this job?

| Option | Cost after 365 nights of 40,000 reused ids | Verdict |
|---|---|---|
| Read the owner's runs | 14.6 million payments per export | Unbounded |
| A row per id that lists its payers | 365 entries per row | Unbounded |
| A row per id with its latest content | One row per job | Pays a file from before the last night again under a new name |
| A sample of each run's contents | A few rows per run | Misses a few repeated jobs in a large file |
| A row per id and a row per content, each naming its first payer | Two proofs per job | Chosen |

Only the last was built. The exporter has just looked up each key at its sequence number, so it sends only the missing ones, and the
ledger writes without reading. Reused ids cost no write. Events match jobs by their whole ids, so a collision of the short keys can
only cause a needless question.

Random keys kept one path of the state tree each in a validator's memory. So a key starts with four bytes that related jobs share: the
id without its last five characters, or the data file and dataset. The exporter sends keys in order.
The keys of one group now [share rows](export-speed.md).

## Checks

One run of 400,000 payments took 21 s from the call to the file, against the client tests' ledger: one process, blocks of 20 ms without
a size limit, a development build, and a load average of 60 on 32 cores. Real validators are not measured. They take 9,216 index keys a
block, so that run's 800,000 keys need at least 87 blocks.

With a planted bug that made a correction ignore earlier batches' payments, each of the four seeds of the random nights failed.

## Wrong guesses

- A name was to answer for every other batch. But a batch without a name can pay an id between a named batch's submission and its export,
  and may be its retry with a rebuilt program. Such a batch can only be the id's first payer, so the index already shows it.
- A job's content was to include its program. A rebuild or a new declaration changes that hash, and the upgrade from 0.5.0 did so for unchanged files.
  A paid night was then paid again under another event's name, without a question. Two models with equal inputs now cost one `--distinct-from`.
- Every job of an older version was to be `superseded`. A later batch of the same event with a new reading was then withheld in silence.
  It now asks, unless it equals an earlier version.
- Three tests of the mempool needed a small transaction with a costly check, and only the old declaration was one. They use chunks of jobs now.

## Rejected

- Several half-sent runs at once. An index row would have to list them all, and a limit on that list lets crashed exports block a new one.
- A lock with a timeout. A hold must not wait for an export. Exporters only yield to a run whose chunks are still arriving.
- A salt for the digests of accounts. An auditor has no secret to share with the exporter. Someone who can guess every name and account
  of a run can therefore confirm the guess.
