# The round trips of a night

## Problem

`gerdt settle` went through a proxy that added 100 ms to each request and to each new connection, with 4 validators, 2,000 jobs and `--event`.
The longest chain of requests, without long polls, had 67 links before the wait for the jobs and 42 after it. Most read one row, and most of those rows had just been read:
`Batches` 12 times in the export. The checks of a submission ran twice.

The limit is one read before each write and after the last one, one for the workers, and one each for the last jobs and the recorded payments.

## Options

| Option | Verdict |
|---|---|
| Pass rows from function to function | Rejected. The payment rules read through `RowSource`, whose requests are the format of evidence. Each new check would add a round trip again |
| Make independent reads concurrent | Rejected. Each needs a connection of its own, which costs the round trip that it saves. Dependent reads stay in series |
| Cache rows for a time, or while the log's sequence number is unchanged | Rejected. Each reader would need its own argument for why an old row is safe |
| Fetch a list of small ranges with every query, and reuse them while the client has seen no higher state | Chosen |

## Why it is safe

The client promises that no reply is older than an earlier one, and nothing more: its primary validator may lag or lie. The cache answers only from a certified state
at the client's current height. A lagging validator could give the same reply, so every decision that is safe beside one is safe with the cache.
A receipt, a barrier, a cross-check or another process that shares the height file raises the height, and the next read goes to a validator.

- A state also expires after ten block intervals, the age at which a reply counts as stale.
- One read wants a newer state and has no barrier: whether a concurrent export has written the file that is in the way. It bypasses the cache.
- A cache lives for one operation. Uploads, long polls and evidence do not use it.
- Cached ranges come last in a query, so a truncated reply loses only them. One that is incomplete is not stored, and one above 16 KiB leaves the list.
- The lists of ranges are hints. A range that they lack is read once and then joins them.

## Results

A later night through that proxy. The last two rows ran alternately on a quiet machine, against the same validators' binary.

| Client | Submission: chain | Seconds | Export: chain | Seconds |
|---|--:|--:|--:|--:|
| Release 0.6.0, once on a busy machine | 61 | 7.9 | 41 | 4.9 |
| 470154bc | 67 to 68 | 8.6, 8.6, 8.6 | 42 | 5.0, 5.1, 5.0 |
| a63f0711 | 20 | 3.9, 3.6, 3.5 | 10 | 2.1, 1.6, 1.5 |

The cache and the reuse of the plan's verdict gave the same chains without the later changes, in 3.4 to 3.7 s and 1.5 s. Those two were not timed apart.
Of the 20 links, about 10 are reads of rows, and 4 of the export's 10. The others send transactions and read their receipts.

A query that misses carries up to 48 further proofs of about 700 bytes, so the submission receives 85 KB instead of 65.
**Wrong guess:** the batch's job names were on the list, because they are empty before the first job. The read after the last job then fetched them all.

## What stands in the way

Three writes precede the first job, and a fourth or fifth uploads a new program. A run of over 512 payments takes two. Each takes 0.6 s here, and 1 to 2.5 s beside censors.

| Option | Why it is not built |
|---|---|
| Create and declare a batch in one transaction | It would be the first action that protocol 6 cannot decode, so blocks, mempools and the client would need a rule for the time before the activation |
| Chunks that can each start their run | Likewise. Two exporters can have equal headers and different keys, so the pending run would also need a stored nonce |
| Upload the program beside `CreateBatch` | A program that the ledger refuses would leave the limits in escrow. It helps only a first night |
| Send jobs beside the declaration, or chunks before the start's receipt | Unsafe. Retries assume that the declaration precedes every job, and a chunk could join another exporter's run |
