# A flood from a watcher's address evicted its challenge from the admission queue

**Found by** a model that reviewed the fix for [exhausted-address-finalizes-lie](exhausted-address-finalizes-lie.md).

**Symptom.** A request that waited for a thread got 429 once 4,096 newer ones had come from its address.

**Cause.** The limit evicted the oldest request. In a first-in, first-out queue that is the next to be served.

**Fix.** A request leaves the limit when it enters a work queue. The connection limit still bounds the queued ones.

**The connection limit** had the same fault: over 8,192 connections from the watcher's address closed the one with its challenge.
Now a claim that awaits admission is exempt, for up to half of its address's connections. Anyone can forge a claim, so the first task of
a request admits one transaction. Beyond that half, requests whose first transaction failed are closed first, and those that await their first task last.
Under 4,500 new connections a second with forged claims, 20 of 20 single claims and 16 of 20 batches from the same address got their reply.
Before, 1 of the 40 did.

**Rejected.** Admitting a request after its connection has closed leaves the queue without a bound. Accepting more slowly delays all addresses.

**Cost.** A submission of several claims queues once more, and one of several challenges syncs once more.

**Limit.** A flood that outruns one signature check per request still closes some claims of its address, unless they have [a credential](read-flood-finalizes-lie.md).

**Tests.** `a_request_that_waits_for_a_thread_survives_a_flood_from_its_address`, `a_request_that_waits_for_a_thread_survives_connections_from_its_address`,
`a_flood_of_forged_claims_evicts_neither_valid_claims_nor_a_new_connection`.
