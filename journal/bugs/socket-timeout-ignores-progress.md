# The peer sockets' timeout covered a whole batch of blocks

**Found by** a model that reviewed the fix for [backfill-retries-saturate-link](backfill-retries-saturate-link.md), from the library's
source. It was not shown on real processes.

**Symptom.** Below 4.5 Mbit/s per connection, a batch of eight full blocks cannot be written in 15 s, which closes the connection.

**Cause.** The library's timeout applies to each call, not to a lack of progress. The simulated sockets have no timeout.

**Fix.** Real sockets split each write and read into segments of 32 KiB, so that many connections can share a slow link.

**Cost.** One more copy of a larger message, and a peer keeps its connection at 18 kbit/s.

**Test.** `a_transfer_that_outlasts_the_timeout_arrives_whole`.
