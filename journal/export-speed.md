# The speed of an export

## Problem

The first export of 400,000 jobs on real validators took 26 s on a busy machine, and 23 s with 100 validators. Of those jobs 319,835 paid.
All of that follows the last job's finality, so it counts towards the night.

| Part | Was | Limit |
|---|--:|--:|
| Blocks for 400,000 payments | 87, at 9,216 index rows each | 13, for 13.2 MB in blocks of 1 MiB |
| Writes that wait for each other | 3: a barrier, the start and the chunks | 1 |
| The client's CPU, on one thread | 15 s | About 1 s to verify 800,000 rows and 0.5 s for the file, on any number of cores |
| Rows read after the last job | 800,000, and the index | The last jobs |

The client's profile was flat: bank accounts were looked up in eleven passes (7%), keys collected three times (5%), and page faults took 20%.

## The index

A block took 9,216 keys, because each random row keeps a path of the state tree in a validator's memory.

| Option | Cost | Verdict |
|---|---|---|
| More rows to a block | 1.4 GB of [memory](bugs/export-memory-grows-with-history.md) after a year | Rejected |
| Write the file first, and the index afterwards | Every reader needs a second path for runs without an index | Rejected |
| One row per chunk, with a directory of key ranges per run | An export reads 365 directories | Rejected |
| 1,024 groups of keys, and a row for the adjacent keys of a group | A lookup reads whole groups | Chosen |

Only the last was built. A run now writes at most 3,072 rows and two for each chunk, also with random ids and a policy for each job, where it wrote 1.2 million.
A lookup asks for at most 1,024 ranges instead of 400,000, so the reader that chose between pages and single proofs is deleted.

The price is that a lookup reads all of a group's live keys, where it proved single ones. With reused ids and data that is a row for every 1,024 jobs
of the last week. The archive was always read that way. A migration packs only what one block converts, so its random ids have a row each until they are sealed.

## The client

- `settle` reads the specifications and the index while it waits, and the unsettled jobs again whenever their number has halved. The lookups
  hold while the log's sequence number does, and after the export's own run.
- The first run of an event whose jobs have all ended needs no barrier. A stale state cannot change its payments, or the ledger refuses it.
- The files that were checked before the run are those that are written after it.
- Proofs, job keys, states, account checks and XML use all cores. A row is described again in order only if its key is shared or its limit binds.
- A forked Python process inherits rayon's global pool without its threads, so each client polls its futures in a pool of its own.

## Bank replies

A statement with a reference for each of 400,000 debits makes 49 entries. Each named the previous one, so each would have waited for a receipt.
Replies are a set, so the ledger now takes them after any older entry. Releases are still sent last.

## Results

On a quiet machine, alternately with db232e78, the export fell from 20.7, 18.3 and 20.1 s to 9.0, 8.2 and 8.6 s, and to 4.6 s after the last job in `settle`.
The changes were timed only together. The repeated export, which writes nothing, gained 2.8 s from the client alone. Pipelined replies gave 21 s, with no less CPU time.

- All cores were to bring the reads near 1 s. `policy show`, which does little else, still takes 2.7 to 3.0 s for 2.4 s of CPU time, so they hardly overlap. The cause is not profiled.
- Of three exports each on a new and on an aged network, three are discarded, because their batches had not settled.

## Not built

- Chunks that each carry the header would make a run one write instead of two. A run of up to 512 payments is one already.
- Variable-length amounts and indexes would save 3 of the 13 MB.
- `policy show` still reads every job from `--from-batch` on. An index of unpaid jobs would cost the ledger a row for each submitted job.
