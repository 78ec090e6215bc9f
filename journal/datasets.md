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
