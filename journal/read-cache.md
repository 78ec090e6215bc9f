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

## Cost

A query that misses carries up to 48 further proofs of about 700 bytes. So a night receives more bytes in fewer replies.
