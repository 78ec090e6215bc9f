# Idle connections kept a restarted validator from reconnecting

**Found by** the tester of the core, a model.

**Symptom.** With 514 idle connections to each peer port, no block was made for 44 to 55 s.

**Cause.** The library refuses new connections while 512 handshakes are pending.

**Fix.** At 256 pending handshakes, a new one evicts the oldest of the source address that has the most. Waiting for a first byte would not
help, because anyone can send one.

**Limit.** Over 500 connections a second from a peer's own subnet still use up that subnet's handshake rate.

**Tests.** `idle_connections_do_not_delay_the_handshake_of_a_peer`, `a_flood_evicts_only_its_own_oldest_pending_handshakes`.
