# Queries from a watcher's address let a lie become final

**Found by** the tester of the network fixes, a model. 0.4.0 has it too.

**Symptom.** A keyless client on the address of `gerdt watch` opened 2,000 to 4,500 connections a second to each validator, each with a
query of 256 ranges. The watcher's reads lost their connections, and a false payout of 990,000.00 became final without a challenge.

**Cause.** An address's reads wait first-in, first-out, and the connection limit closes the oldest: the one that is being served, or is next.

**Partial fix.** A request's age restarts when it gets a queue position, so a proof in progress keeps its connection. Queries of 16 or more
ranges have their own queue positions. Under the two floods the watcher challenged after 35 and 40 of 150 blocks (a development build, one run each).

**What remains.** Queries have no key, so a flood still delays and closes the reads in its own queue.
With 15 ranges per query, 4,500 connections a second to a single validator still made the lie final (one run).

**Rejected.** Preferring established connections: a client closes idle ones after 5 s, and a flood can start each with a cheap request.
Serving the newest first: it starves honest workers behind one address.

**Cost.** An address that uses both queues gets twice the turns at small proofs.

**Tests.** `a_read_whose_task_has_started_outlasts_a_newer_connection`, `a_backlog_of_wide_proofs_delays_a_small_one_of_its_address_by_one_task`.
`a_queued_read_survives_connections_from_its_address` is expected to fail.
