# A validator's memory during an export grows with the number of paid jobs

**Found by** a model that tested operations.

**How it showed.** With nights of 20,000 jobs, the peak rose from 150 MiB to 460 in 13 nights.

**Cause.** It is no leak. The store's limits total 352 MiB and fill slowly. With limits of 40 MiB, a validator stayed at 100 to 115 MiB between
the exports of nights 7 to 13. Its peak during the export still rose from 138 MiB to 472 in 15 nights.

A block of a run's check adds up to 40,960 rows with random keys to `PaidJobs`. Each keeps its own path of the state tree in memory, and
paths get longer and less shared as the table grows. The validator holds the state of every block that no header has certified yet, which
the store's limits do not count.

**Attempt.** Fewer jobs a block. The peak MiB of the store alone, for 40,960 jobs with three states held:

| Earlier nights of 40,000 jobs | 8,192 jobs a block (today) | 2,048 | 1,024 |
|---|--:|--:|--:|
| 5 | 301 | 183 | 172 |
| 50 | 798 | 317 | 201 |
| 365 | 1,361 | 493 | 309 |

A real validator with the small limits gained little from 2,048: 285 MiB against 324 on night 6. With blocks of 100 ms it took 328 against 237 on
night 3, probably because lagging execution holds more states. The indexing after an upgrade would take four times the blocks, so it was not kept.

**Second attempt.** Fewer held states, in the store alone with 365 nights. One run each, on a busy machine:

| Jobs a block | States held | Peak MiB |
|--:|--:|--:|
| 8,192 | 3 | 1,444 |
| 8,192 | 1 | 823 |
| 1,024 | 16 | 1,649 |
| 1,024 | 1 | 633 |

A validator needs at least the certified, the executed and a proposed state. So neither bound suffices alone.

**Fix.** The [payment log](../payment-log.md) writes at most two rows per payment instead of five, and none for an id that was paid before.
Related keys share a prefix and arrive in order, and the cost estimate limits a block to 9,216 of them. A real validator with a year's rows
is not measured yet.

**Tests.** `the_index_rows_of_one_block_fit_a_validators_memory` counts a block's rows. `the_tree_nodes_of_one_export_block_need_no_checkpoint` commits
a 128th of a block's keys, all random, to a store with that part of a year's rows and of the limit.
