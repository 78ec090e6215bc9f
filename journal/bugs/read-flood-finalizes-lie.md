# Queries from a watcher's address let a lie become final

**Found by** the tester of the network fixes, a model. 0.4.0 has it too.

**Symptom.** A keyless client on the address of `gerdt watch` opened 2,000 to 4,500 connections a second to each validator, each with a
query of 256 ranges. The watcher's reads lost their connections, and a false payout of 990,000.00 became final without a challenge.

**Cause.** An address's reads wait first-in, first-out, and the connection limit closes the oldest: the one that is being served, or is next.

**Test.** `a_queued_read_survives_connections_from_its_address` is expected to fail.
