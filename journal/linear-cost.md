# Why a job cost more in a large batch

## Problem

In 0.2.0, 40,000 short jobs took 121 s of four validators' CPU time, and 400,000 took 2,481 s. The guess was
that the state outgrows the 96 MiB page cache.

A run on a busy machine, stopped after 259,253 settlements, showed what one validator did: 115 checkpoints
against 3 for 40,000 jobs, 11.6 GB written and 12.7 million read calls. Freeing and allocating nodes, point
reads and merging led its profile.

The cache's size was only the threshold. The cause was the queue. Exact longest-first order is unrelated to
the order of rows, so each job of a block had its own page and its own path in every table keyed by job. In a
small batch those pages were still changed or cached when the next job needed them.

## Options

| Option | Verdict |
|---|---|
| A larger cache | Not built: it moves the threshold, and memory is limited too |
| Skip the hashing of loaded pages | Not built: damage would be caught by a 32-bit checksum alone |
| Queue jobs of similar length by index | Chosen, in protocol version 3 |

Windows and leases count whole blocks, so a finer order shortens nothing. Jobs below a sixteenth of
`prefetch_steps` form one class, because a core holds 16 of them at a time. A job's queue key is derived from
its record, so a job that was added before the activation keeps the old key.

## Each change alone

The ledger and store in one process, with 200 executors and 40 watchers. Thread CPU seconds of execution
and of commits, from one run each on a busy machine:

```sh
GERDT_SCALE=2 GERDT_JOB_COUNT=400000 GERDT_PROTOCOL_VERSION=3 \
    cargo test --release -p gerdt-ledger after_a_night -- --nocapture
```

| Queue | 40,000 jobs | 400,000 jobs | Ratio |
|---|--:|--:|--:|
| Exact length (version 2) | 8.0 + 10.1 | 148.0 + 170.6 | 17.6 |
| Length in blocks (version 3) | 6.3 + 5.2 | 75.1 + 52.6 | 11.1 |

Most other changes were switched by environment variable in a temporary build, so that the validators of one
network executed the same blocks with and without them. Differences of a few percent are near the noise.

| Change | Without | With | Kept |
|---|---|---|---|
| 70% of the cache for new pages instead of 3%. Once it was full, a checkpoint had evicted its own pages | 129,678 read calls in two nights; 91 s in four | 16,598; 87 s | Yes |
| A block's writes in one buffer instead of a map (one process, `GERDT_SCALE=20`) | 10.9 s, 9.9 s | 10.6 s, 8.7 s | Yes |
| Loading a page's cache lines before searching it, four nights | 91 s, 84 s | 88 s, 81 s | Yes, near the noise |
| A weak pointer from a stored node to its cached page, 50,000 disputes (commit "Link a stored node to its loaded page") | 186 s, 163 s | 183 s, 173 s | No |

The second pair of the third row also differed in an allocator option. With the weak pointers, cache lookups
were still 8% of the profile. Two small changes were not timed: a read stops at a page that cannot hold its
key, and `AddJobs` loads a program and hashes a name once.

## Result

`bench night --executors 100 --watchers 100` on three quiet 8-core machines, with these changes and
[those to memory](validator-memory.md). The 40,000 jobs ran once before and twice after the 400,000. Ratios are
to their median.

| Machine | 40,000: seconds | Validators' CPU | 400,000: seconds | CPU | Ratios | Peak, MiB |
|---|---|---|--:|--:|---|--:|
| 1 | 24.6, 25.3, 25.0 | 79, 79, 79 | 226 | 920 | 9.0, 11.6 | 415 |
| 2 | 24.3, 23.2, 21.1 | 78, 67, 60 | 191 | 750 | 8.2, 11.2 | 430 |
| 3 | 22.4, 22.7, 21.5 | 65, 64, 54 | 192 | 746 | 8.6, 11.7 | 405 |

On a fourth machine, alternately, 40,000 jobs took 88, 84 and 87 s of CPU time with 0.2.0, and 67, 61 and 62 s
with that build, which has other changes too.

## What remains

One validator of machine 2, against the middle run of 40,000 jobs. Times are wall-clock times.

| | 40,000 | 400,000 | Ratio |
|---|--:|--:|--:|
| Changed rows, millions | 1.72 | 17.85 | 10.4 |
| Applying the rules, s | 6.1 | 76.4 | 12.5 |
| Updating the tree, s | 2.0 | 25.7 | 12.8 |
| Checkpoints, s | 0.66 in 4 | 25.5 in 41 | 39 |

The large run made 769,000 read calls and a small one under 2,000. A small batch never leaves the cache,
while a queued job of a large one is written, evicted, and then read and hashed again.

The benchmark's jobs form one class. Jobs of 10^8 to 10^10 steps form 71, and a large batch of them reads a
page once for each class in it. That was not measured.

Adding 40,000 jobs still takes 7 to 8 s on four validators. The client sends one job per 150 µs, which is
[the pace of a leader's budget](submission-order.md); neither was changed.
