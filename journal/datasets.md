# Storing and fetching datasets

## Problem

A catastrophe reads 18 GB of terrain in 100,000 files, and new rainfall each night. A data file had at most 256 MiB, each validator held all
of it, and each worker downloaded all of it. The bytes cannot be recomputed, and a job that names unreadable ones has a replay that never ends.

## Options

The figures are arithmetic for 20 GB, 100,000 files and 100 validators. Only the chosen design was built.

| Unit of storage | Live rows | Per validator | A night that changes one small file per site | Verdict |
|---|--:|--:|--:|---|
| Whole copies | 80 | 20 GB | 20 GB | Rejected |
| An encoding per file | 200,000 | 0.6 GB | Its own size | Rejected: 40,000 more encodings each night |
| Packs that are the dataset's own address space | 40,000 | 0.6 GB | 20 GB, because every pack changes | Rejected. It needs no index, but the root would depend on the packing |
| Packs, and an index outside the root | 40,000 to 80,000 | 0.6 GB | Its own size, and 15 MB of index and manifest | Chosen |

| Pack size | Rows | Download for a tile of 200 KB | Verdict |
|---|--:|--:|---|
| 1 MiB | 40,000 | 1 MiB | Chosen: one charge of the machine is then at most one chunk's download |
| 4 MiB | 10,000 | 4 MiB | Rejected: an owner could make each chunk cost four |

| Proof that an index is readable | Validators' cost each night | Verdict |
|---|--:|---|
| Decode every pack that it names | 34 x 20 GB | Rejected |
| The ledger hashes the chunk roots | 4 MB of transactions | Rejected |
| A pack's root covers its chunks' roots, so f+1 validators compare hashes | 34 x 8 MB | Chosen |

Packs and indexes are rows of `Encodings`, so no new code disperses, checks, repairs, withdraws or hands them over. They are numbered from 2^62.
Among results, one permanent pack would have pinned a 64 MiB segment of expired shards, and the oldest would have stopped the pruning by number.

Single data files take the same path, because a file's root is a subtree of a dataset's. That deleted the registration of manifests, a second
kind of acknowledgement and withdrawal, and three classes of permits for searching chunks that may not exist.

## Measurement

One run of a development build, on one machine with 32 cores at a load of 50 to 120. There were 4 validators with their disks in memory, three
executors of which one lied, and a watcher. The dataset had 100,000 random files of 50 to 150 KB, 10.0 GB in all, and a `SHA256SUMS`.

| Step | Result |
|---|---|
| First upload, with hashing and checks | 210 s, or 48 MB/s. The client peaked at 335 MiB, and used 72 s of CPU time |
| Each validator | 5.01 GB of shards, which is 1/(f+1). 5.1 MB of state. A peak of 165 MiB |
| Next night, with 50 MB of rainfall | `batch submit` took 14 s. Each validator grew by 31 MB, so 63 MB were sent |
| 300 jobs, each reading a random file and a shared one | Settled in 55 s. All payouts were right, and 74 lies were eliminated |
| Downloads | 85 to 122 MB per executor and 303 MB for the watcher: 1 MB per job. Peaks of 163 and 205 MiB |
| Evidence | 17.5 MB, in 1 s |
| 8 more jobs, with only the liar and `gerdt watch`, while a wiped validator repaired | All 8 lies were eliminated |
| That repair | 10,877 shards in 314 s, at the rate limit |

The checks bound the upload: each validator decodes half of the packs at 32 MiB/s, which allows 67 MB/s. A job downloads ten times its file's
size. Nothing was measured on 100 validators or between regions.

## The upload's pipeline

At 1 Gbit/s a client sends 2.94 bytes per byte, so the limit is 40 MiB/s. With 100 validators and 33 censors, 2 GiB took 141 s. Four senders each registered 64 packs, sent them, and waited for the ledger.
They stayed in phase, so the link was idle for a third to a half of the time, and the last group had one sender.

Real processes on one quiet machine of 32 cores, with the production rules. The client had 1 Gbit/s and a round trip of 100 ms, and the validators no delay among themselves. Three alternating runs of `gerdt dataset upload`, in seconds:

| Validators | Data | 3949a0a7 | a6449278 | Of that, after the last pack was sent |
|---|--:|--:|--:|--:|
| 31 | 1 GiB | 58.1, 57.5, 57.4 | 35.5, 35.3, 37.9 | 6 |
| 31, of which 10 censor | 1 GiB | 83.4, 84.9, 83.7 | 50.5, 51.6, 51.9 | 21, and 29 before |
| 4 | 512 MiB | 58.0, 60.3, 59.1 | 17.4, 18.2, 18.2 | 5 |

The link is now full from 3 s after the start until the last pack. The changes were timed together. These shares are read from the link's bytes per second:

| Change | Gain |
|---|---|
| A group is registered once 2f+1 holders have taken enough earlier packs, without waiting for the ledger | The pauses between waves: 15 s per GiB, and 17 beside censors |
| One sender with several queues per holder, instead of one sender per group | The last groups use the whole link: 5 s. With four validators, 125 MB/s instead of 30 |
| No interval between partial batches, and the index is registered during the last checks | 1 to 2 s |
| Further tiers of checkers join 12 blocks after the last check has started, instead of 32 | 8 s beside censors, which attest nothing |
| Validators skip decided checks, and attest each group during a pass | None here: 11 downloads per pack before and after, and 18 beside censors. It applies to a backlog, which was not measured |

- **Wrong guess: 12 blocks for every tier of data.** On a machine at a load of 200, late first tiers drew in the others. That made 26 downloads per pack, which delayed the first tiers further. The short delay now counts from the upload's last check.
- **Wrong guess: 96 queues suffice.** With ten validators they used 68% of a simulated link, because an offer and its upload take two round trips.
- **Registering everything first** would let packs expire on a slow link, and charge for an upload that fails at once.
- **Cost.** The client peaks at about 500 MiB instead of 430, and opens up to 400 connections.
- **What remains** is fixed: 9 s per upload, and 15 s more beside censors. The second tier has 32 blocks of packs left at the end, and the index waited for it too. Every validator now checks an index at once, which should save 5 s; that was not measured.
- **With 100 validators** in four sites, of which 33 censor, 2 GiB took 82.5 s at faa0180e, in one run: 6 s until the first shard, 56 s of sending at 36 MiB/s, and 20 s of checks and index. That is 24.8 MiB/s, and misses the target of 32.
- **The queues broke slower links**, until [a window per holder](bugs/upload-repeats-shards-on-office-link.md) limited them. The figures above precede it.

**Linearity.** Four validators on a busy machine, with a development build. Each download was compared with its source.

| Data | Upload | Its CPU time | Its peak | A validator's peak | Validators' CPU time | Download | Its peak |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 GiB | 43 s | 8.9 s | 416 MiB | 196 MiB | 32 s | 25 s | 130 MiB |
| 3 GiB | 115 s | 28.0 s | 415 MiB | 194 MiB | 86 s | 60 s | 137 MiB |

By the code, 20 GB need one registration per 64 packs, which is 300 to 600 transactions. The client polls at most eight groups and 256 checks, and keeps a few hundred bytes per pack and chunk.

## Wrong guesses

- **Charging each chunk's first read covers fetching.** A job that cycles over more chunks than a host keeps would make each cheap step cost a
  hash of 1 MiB or a download. The machine therefore has 32 resident chunks, and charges every other read.
- **A root proves a data file.** An index could give the last chunk bytes beyond the file's length. The root would match, but no reader could
  build the file. A pack's root therefore covers each chunk's size too.
- **Any shard count within a factor of two will do**, as for results. A handover protects only the counts that validator sets have had.
- **A lease with a dataset needs a permit, like one with a data file.** One owner's leases would have held them all, and kept another's from the
  cores that late leases lend. Only the lease that opens a dataset takes one.
- **A cache in `data_dir` is a fine default.** Each worker has its own `data_dir`, so a machine downloaded a pack once per worker unless its operator
  configured a shared directory. The default is now the user's cache directory. A sibling of `data_dir` is read-only under systemd, and other users can write to `/var/tmp`.

## Not built

- Encoding again after the set has grown. Data of 4 validators costs each of 100 a half, not 3%.
- Reading a small file from the one or two shards that hold it. A worker downloads its whole pack.
- Deleting a dataset.
