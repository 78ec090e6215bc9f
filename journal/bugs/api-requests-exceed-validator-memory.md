# Keyless requests took a validator above 1 GiB

**Found by** a model that tested the API.

**Symptom.** Storage bodies reached 1.2 GiB, and long polls 1.7 GiB.

**Cause.** Every storage endpoint accepted 34 MiB. Waiting queries and grown read buffers had no budget.

**Fix.** Each endpoint has its own limit. A waiting query keeps its reservation. A connection beyond the first 512 closes after a large body.
A reservation grows to the decoded size, the shards of an upload are counted during decoding, and headers are limited to 16 KiB instead of 64.

**What remains.** Bodies of up to 40 KiB and read buffers have no budget. With 7,700 unfinished ones, the longest headers and full request
budgets, the peak fell from 1,690 to 1,082 MiB (one run each, the second with a development build). A budget for them was rejected: it would
evict honest claims during a storm of disputes.

**Tests.** `large_waiting_queries_keep_neither_memory_nor_buffers_beyond_their_budget`, `the_budget_of_shard_uploads_covers_their_decoded_size`,
`the_budget_covers_the_decoded_size_of_a_body`, and the 413 cases in `api.rs`. `the_budget_covers_many_small_bodies` is expected to fail.
