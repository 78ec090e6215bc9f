# A flood from a watcher's address evicted its challenge from the admission queue

**Found by** a model that reviewed the fix for [exhausted-address-finalizes-lie](exhausted-address-finalizes-lie.md).

**Symptom.** A request that waited for a thread got 429 once 4,096 newer ones had come from its address.

**Cause.** The limit evicted the oldest request. In a first-in, first-out queue that is the next to be served.

**Fix.** A request leaves the limit when it enters a work queue. The connection limit still bounds the queued ones.

**Limit.** More than 8,192 connections from the watcher's address still close its oldest ones. Keyless requests of one address cannot be told apart.

**Test.** `a_request_that_waits_for_a_thread_survives_a_flood_from_its_address`.
