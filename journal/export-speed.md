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

## Overlaps

A profile of 470154bc's export of 400,000 jobs to pain.001, on a busy machine, had these phases in series:

| Phase | Seconds | What limited it | Change |
|---|--:|---|---|
| Parse 400,000 accounts | 1.5 | One thread | It runs beside the next phase |
| Read the jobs | 3.3 | The validator's proofs, 1.9 CPU-s. The client used a third of a core | |
| Decode and join them | 2.0 | Page faults of three copies of the batch | Each page is decoded and joined as it arrives |
| Plan and check the run | 2.5 | Mostly one thread | |
| Record it | 4.3 | 13 MB of blocks | |
| Render and write the file | 1.2 | | It is rendered while the run is recorded |
| Summarize | 0.8 | | |

A submission hashed the payment keys of every job three times on one thread, although a named event needs none, and made its checks twice.
It downloaded its whole batch twice when repeated, and once if a job had settled before it ended.

Seconds on a quiet machine, alternately, with 400,000 jobs of which 319,835 pay. Both clients used the validators of a63f0711, and two such nights ran at once.

| | 470154bc | a63f0711 |
|---|--:|--:|
| `settle`, until the first job is saved | 7.9, 8.7, 7.8 | 7.8, 6.8, 6.7 |
| `settle`, from the last job to the file | 5.5, 5.7, 5.5 | 4.4, 4.6, 4.3 |
| The same, to its exit | 6.3, 6.4, 6.4 | 5.1, 5.2, 5.0 |
| `payment export`, new run, pain.001 | 10.9, 10.5, 9.9 | 7.7, 7.2, 7.1 |
| `payment export`, repeated, CSV | 4.5, 4.3, 4.1 | 4.3, 3.6, 3.7 |
| `batch submit` | 30.5, 30.5, 28.5 | 25.4, 25.3, 25.0 |
| Its CPU time | 10.6, 10.2, 8.0 | 5.1, 4.9, 4.5 |
| `batch submit`, repeated | 10.3, 9.0, 7.8 | 5.9, 4.6, 5.2 |
| `payment list` | 4.0, 3.5, 3.6 | 3.4, 2.7, 3.2 |
| `batch report` | 3.5, 3.0, 3.2 | 3.0, 2.2, 3.0 |

The changes were timed only together, and with the new client's fee pacing. `payment list` and `batch report` have gained only from the pages and the [cache](read-cache.md).

- **`payment export` still misses its 5 s.** One validator proves all 800,000 rows, and the run's blocks follow. Asking several validators for the pages is not tried.
- The first job waits for the jobs file, the bank details and the plan, mostly on one thread, and for three writes.
- `bench night` and `bench catastrophe` had exported without the reads that `settle` makes while it waits, and on one client for all owners. They now call `settle_batch`.
- Python spent 0.8 s on the JSON of 400,000 payments, and 3.2 s in their frozen constructors. Filling one slot of all records at a time takes 1.2 to 1.5 s.
  JSON by columns would take 0.8 s for both, and is not built.
- A short command's 0.2 s is its wait for the next block, which alone shows that the ledger has a quorum. It stays.

## After a history of release 0.6.0

With 30 nights of 40,000 jobs that reuse their ids and have no dataset, `payment list` of a further night takes 3.1 s and reads 86 MB. Release 0.6.0 takes 1.0 s and 28 MB.
That is the comparison with the 400,000 nearest jobs whose runs have only the old index keys. It ends once the nearest runs are all new, here after ten nights,
and `settle` makes it while it waits. `--history-nights` writes such old runs, so it measures those first nights. A whole year was not timed again.

## Not built

- Chunks that each carry the header would make a run one write instead of two. A run of up to 512 payments is one already.
- Variable-length amounts and indexes would save 3 of the 13 MB.
- `policy show` still reads every job from `--from-batch` on. An index of unpaid jobs would cost the ledger a row for each submitted job.
