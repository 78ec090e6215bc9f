# Keyless requests took a validator above 1 GiB

**Found by** a model that tested the API.

**Symptom.** Storage bodies reached 1.2 GiB, and long polls 1.7 GiB.

**Cause.** Every storage endpoint accepted 34 MiB. Waiting queries and grown read buffers had no budget.

**Fix.** Each endpoint has its own limit. A waiting query keeps its reservation. A connection beyond the first 512 closes after a large body.
A reservation grows to the decoded size, the shards of an upload are counted during decoding, and headers are limited to 16 KiB instead of 64.

**Small bodies.** With 7,700 unfinished bodies of 40 KiB, the longest headers and full request budgets, the peak was still 1,082 MiB.
Refusing such bodies would exclude claims. Instead, 2,560 connections may hold a head or body above 4 KiB, and a further one closes another
[as at the connection limit](flood-evicts-queued-challenge.md). A similar load peaked at 988 MiB before and 638 MiB after, and the worst
mix that was tried at 787 MiB (development builds, one run each, no unread replies).

**Tests.** `large_waiting_queries_keep_neither_memory_nor_buffers_beyond_their_budget`, `the_budget_of_shard_uploads_covers_their_decoded_size`,
`the_budget_covers_the_decoded_size_of_a_body`, `the_budget_covers_many_small_bodies`, and the 413 cases in `api.rs`.
