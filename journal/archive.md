# The archive

## Problem

A settled job stayed in the live state for good, and so did its payment and its two index keys. A wiped validator must fetch that state
before it votes, at about 120 MB a second. A year of 40,000 jobs a night is 14.6 million jobs: with the rows of today 8.3 GB, and with those
of release 0.5.0 20 GB.

The rows that stay are not only jobs. A night of eight hours also leaves up to 72,000 block times, and each slashed bond a penalty.

## What a page holds

Only the last option was built. The others' figures are by calculation.

| Option | Cost | Verdict |
|---|---|---|
| A typed record per job, 256 to a page | Each reader needs a second path. Each new field of a job changes the format. Payments, block times and penalties need formats of their own | Rejected |
| Subtrees of the state tree that a state sync skips | No client changes, and proofs stay small. The store needs a third kind of node in its checkpoints, splices and chunks. Keys that arrive in random order never form a finished subtree | Rejected |
| Raw rows of one table, in key order | One merge in the client serves every reader. A table joins with one line and one rule | Chosen |

Jobs gained five fields and payments a table while this was built, and the format did not change.

Keys share their prefixes, and a repeated value is omitted. That shortens a paid key from 65 bytes to 11. A settled and paid job takes 460
to 480 bytes of pages.

## Where pages are rooted

| Option | Live state after a year | Verdict |
|---|--:|---|
| A row per page | 39,000 rows | It grows with the jobs |
| A root per batch and table | 2,000 rows | Block times and paid keys belong to no batch, and a later run needs a new root |
| A root per table, with 32 references to an index page | 12 rows of at most 124 references | Chosen |

A reference has its page's first and last key. Batches are sealed roughly in order, so a read of one descends a single path.

A page travels through the live state for one block. So `apply_block` still returns only changes, and a validator, a mock and a
benchmark all take the pages from those.

## When rows are sealed

| Option | Cost | Verdict |
|---|---|---|
| A timer per job or per page | Writes on the path of every settlement. The migration must create millions | Rejected |
| Aligned ranges of 256 or 1,024 jobs | A stuck job keeps its range live. Disputed jobs and large inputs need a second budget | Rejected |
| A daily pass with one cursor, which judges each row | It rereads rows that cannot be sealed yet, once a day | Chosen |

A job waits for the end of its result's retention, not only for its upload. Until then an encoding, a deadline or a verifier's run can
still read it. So the live state holds seven to eight nights.

The test of this rule is a second chain that never seals. After each random block, both must have the same rows. It detects the two
planted faults: sealing a job that has an encoding, and sealing a batch that can still get jobs. An exhaustive search makes the same comparison for
one batch of two jobs, in 237 states, and finds the second fault.

## Who holds the pages

Every validator holds all of them. Erasure coding would save a factor of 33 at n = 100, on 6.6 GB a year, but the ledger would have to
encode each page to learn the shards' root.

- Sealing waits for no acknowledgement. A state sync needs a state that f+1 validators offer, and the first f+1 to reach it have executed
  its blocks. So every page starts on f+1 disks.
- Sealing pauses during a handover. Otherwise a remaining validator could confirm, then skip new pages by a state sync, and the only
  holders could leave.
- A new process reads all its pages before it reports `complete`. That takes 200 s for a year, and makes the report true for a disk that
  was damaged while the validator was stopped.

## The index of paid jobs

An export asks, for each job, whether any run has paid its id or its content. The ledger cannot read the archive, so it cannot merge pages
of keys. Each pass therefore adds a sorted run, and a lookup reads every page whose range holds its key.

| Option | Live state after a year | An export of 40,000 jobs reads | Verdict |
|---|--:|--:|---|
| Keep the keys live | 0.8 to 1.7 GB | 40,000 proofs, about 12 MB | The rejoin grows by 7 to 14 s each year |
| Live buckets of keys | 150 to 300 MB | All buckets | It grows, and every night rewrites every bucket |
| Validators merge runs and attest the root, with proofs inside pages | None | About 16 MB | A second kind of proof, and a protocol for attestations |
| Compare old nights only by a sample | None | Kilobytes | It misses a few repeated jobs in a large file, which are then paid twice |
| Sorted runs in the archive | None | 11 bytes for each past key with the same four-byte prefix | Chosen |

Two changes of the prefixes keep the usual nights apart. A content key's prefix now covers the dataset, which a night's weather changes.
An id's prefix omits five characters instead of three, so a night of fresh sequential ids is a few ranges instead of 40 that together
overlap every page. Reused ids with an unchanged program and data, and random ids, still read 160 MB for each year.

## Measurements

Release build, four validators, files in memory, and a load average of 35 to 85 on 32 cores.

| Measure | Figure |
|---|--:|
| Live state after 365 nights, of which seven are live | 159 MB in 1.12 million rows; 566 bytes a live job |
| Archive | 6.6 GB |
| Sealing 63,654 paid keys: execution, tree and commit of 31 blocks | 41 ms |
| Sealing 47,487 rows of jobs in 37 blocks | 101 ms |
| A wiped validator votes, with 425 MB live | 9.1, 7.3, 7.8 s |
| `batch report` of an archived and of a live night | 0.24, 0.51 s |
| An export with reused ids and program: new chain; after a year | 3.1, 2.9, 3.1 s; 6.0, 6.0, 5.7 s |
| An export with new sequential ids, one run each | 3.3 s; 3.3 s |

The export with reused ids misses the target of 10%. No export with a dataset was timed.

## Wrong guesses

- One request per page was to suffice. A year of paid keys is 7,100 pages of 22 KB, which at 100 ms and eight requests at a time is 90 s.
  A request now names up to 2 MiB of pages.
- The first reader searched all 40,000 ranges for nearly every archived key. It now searches forward from the last match. That was
  expected to save most of the 3 s that a year adds to an export, but the export only went from 5.8 and 6.9 s to 5.7 to 6.0 s.
- A page that failed a read was first deleted, like a shard, so that the repair would copy it. Pages were also opened for appending. With
  read-only files on all four validators, every copy was gone a second after their start. Nothing deletes a page now.
- The independent watcher first read through the archive like any other client. A withheld page of an old job then failed the poll of its
  live ones. It now polls live rows, and reads archived jobs in a task of their own.
