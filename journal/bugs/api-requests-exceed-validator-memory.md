# Keyless requests took a validator above 1 GiB

**Found by** a model that tested the API.

**Symptom.** Storage bodies reached 1.2 GiB, and long polls 1.7 GiB.

**Cause.** Every storage endpoint accepted 34 MiB. Waiting queries and grown read buffers had no budget.

**Fix.** Each endpoint has its own limit. A waiting query keeps its reservation. A connection beyond the first 512 closes after a large body.

**Cost, and what remains.** A partial fix: the decoded size of JSON uploads, and the headers and small bodies of 8,192 connections, still have no budget.

**Test.** `back_pressure::large_waiting_queries_keep_neither_memory_nor_buffers_beyond_their_budget`, and the 413 cases in `api.rs`.
