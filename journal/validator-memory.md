# A validator's memory over seven nights

## Problem

In 0.2.0 the largest validator grew from 584 to 865 MiB over seven nights of 40,000 jobs. The suspects were the
store, the shard index and the consensus archive.

## Attribution

None of them explains it. mimalloc's sampling profiler (`MIMALLOC_PROFILE`) showed 163 to 218 MiB of live blocks in
nights 1 to 4, with no trend, while resident memory went from 553 to 717 MiB. Of the larger allocation sites only
the shard index grew, by about 1.6 MiB a night until its results expire. With the production retention of seven days
that is about 11 MiB.

`mi_debug_show_arenas` showed the rest. One validator with 36 threads, in MiB:

| Heap pages | Night 1 | Night 4 |
|---|--:|--:|
| Medium (512 KiB, for blocks of 10 to 80 KiB), owned by a thread and not full | 136 | 176 |
| Small, owned by a thread and not full | 92 | 113 |
| Small, shared and not full | 45 | 106 |
| Full | 95 | 94 |
| Single large blocks | 37 | 45 |
| Free, but not returned to the operating system | 19 | 57 |

Each thread keeps a page for every size class that it has used, about 8 MiB in all. Tokio's blocking pools spread
tasks over their threads, so every thread uses most classes.

## Options

The four validators of one network each had other settings. Figures are resident MiB after the second and the last
night, from one run on a busy machine. Rows of one group ran together, and each changes the group's first row.

| Group | Setting | Night 2 | Last | CPU, s | Kept |
|---|---|--:|--:|--:|---|
| A, 4 nights | As in 0.2.0 | 534 | 529 | 94 | |
| | 5 HTTP and 8 consensus blocking threads | 431 | 487 | 92 | A limit for HTTP |
| | mimalloc built with 16 KiB slices | 365 | 432 | 92 | No |
| | jemalloc with two arenas | 256 | 272 | 93 | No |
| B, 7 nights | 16 KiB slices, 7 HTTP threads, 64 MiB cache, purge after 60 s | 341 | 355 | 168 | |
| | No purge | 396 | 423 | 169 | No |
| | Purge after 1 s | 331 | 326 | 169 | Yes |
| | The same without huge pages | 247 | 210 | 175 | No |
| C, 5 nights | 7 HTTP threads, 64 MiB cache, purge after 1 s | 406 | 427 | 105 | |
| | Medium blocks from glibc | 335 | 360 | 103 | Yes |
| | Blocks of 2 to 128 KiB from glibc | 299 | 334 | 108 | No |
| D, 7 nights | As C with medium blocks from glibc (this row alone was also profiled and retained no full pages) | 342 | 412 | 159 | |
| | Purge in 64 KiB units instead of whole huge pages | 278 | 333 | 147 | Yes |
| | No huge pages | 272 | 286 | 154 | No |
| | 32 MiB cache and 64 MiB of changed nodes | 288 | 330 | 155 | No |

- jemalloc was best, but its build needs `make`.
- The slice size is a build variable, which `cargo install --git` would not get, and it is too small for 64 KiB
  kernel pages.
- The consensus pool also syncs votes to disk. A smaller one would queue them behind block execution.
- Purging in small units costs page faults: 811,000 in seven nights instead of 468,000.

## Result

`bench night --executors 100 --watchers 100 --nights 7 --retention-blocks 400` with 4 KiB results. Each row had its own quiet
8-core machine. The largest validator's resident MiB after each night:

| Build | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Peak |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 504 | 615 | 703 | 723 | 736 | 745 | 739 | 770 |
| The kept changes | 310 | 330 | 333 | 342 | 335 | 356 | 337 | 384 |
| The same | 303 | 326 | 341 | 334 | 345 | 341 | 335 | 381 |
| The same without huge pages | 310 | 323 | 333 | 357 | 356 | 352 | 351 | 395 |
| An earlier build with a 48 MiB cache and 96 MiB of changed nodes | 276 | 278 | 281 | 302 | 299 | 291 | 306 | 351 |

Night 7 is 2 to 3% above night 2, and the highest night 6 to 8%. The smaller cache was not kept: it was not tried on
100 validators, where nearly all 40,000 jobs are in progress at once.

The disk held 252, 484, 710, 876, 1,060, 1,089 and 1,178 MiB in the third row. At the end that was 766 MiB of state,
which is compacted at three times its live rows, 251 MiB of unexpired shards and 163 MiB of blocks. The run's 1,069 blocks
did not reach the 4,096 at which blocks are pruned.

## One allocator

The result above needed four layers: mimalloc, glibc for medium blocks, a timer that trimmed both in workers, and four
options, for which a validator executed itself again. The layers had already hidden one regression, in which workers
trimmed only one of the two heaps. jemalloc had lost only because its build needs `make`.

Release builds of one commit ran side by side in one network, a setting for each validator, in a different order in each
run. The 32-core machine had a load average of 100 to 140, so only columns compare, not times. jemalloc has
`narenas:2,dirty_decay_ms:1000,thp:never` unless the row changes it.

| Validator: resident MiB, peak MiB, CPU s | 3 nights of 10,000 jobs | 2 nights of 10,000 | 2 nights of 600 with 2 MB results |
|---|---|---|---|
| The four layers | 223, 223, 48.5 | 179, 179, 35.4 | 110, 191, 13.9 |
| jemalloc (kept) | 183, 187, 49.9 | 147, 148, 34.6 | 80, 130, 13.6 |
| With huge pages | 201, 218, 44.1 | 168, 170, 34.3 | 104, 159, 14.6 |
| Purge after 10 s | 190, 190, 48.2 | 166, 166, 34.1 | 118, 144, 13.4 |

jemalloc holds 18 to 27% less, and its CPU time is within 3% either way. Huge pages saved 12% of it in the first run and
nothing in the other two, for 10 to 30% more memory. The later purge halves the page faults, which saves at most 3%.

Half of the workers in each run had either build. Executors differed by at most 2 MiB and 1% of CPU time with small
results, and held 32 MiB against 39 with large ones. Watchers had equal resident memory, but a peak of 70 MiB against 58
with large results, and 17.6 s of CPU time against 14.7 in the first run; their numbers of jobs were not compared.
In one silent storm of 100 disputes for each build, the larger executor peaked at 509 MiB against 532, and ended at 120 against 133.

jemalloc's background thread replaces the timer. It is not a build option, because a replay process must have one
thread when it installs its seccomp filter. Nodes start it with one call.

Not measured: 100 validators, and transfers per second.
