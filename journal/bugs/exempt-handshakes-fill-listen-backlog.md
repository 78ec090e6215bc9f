# One address's TLS handshakes filled the listen backlog of all

**Found by** the tester of consensus, a model. [An earlier fix](new-connection-waits-behind-keyless-group.md) caused it.

**Symptom.** With an RSA-4096 certificate, 3,000 new connections a second delayed those of other addresses by up to 25 s. A restarted watcher missed a lie.

**Cause.** Handshakes without a poll permit were limited by their number per address. With that key, the threads never reached the limit.

**Fix.** Their time is limited instead, over all addresses: a quarter of one thread's, with bursts of 100 ms.

**Cost.** Any address can use up that time, which widens [an open bug](handshake-flood-delays-watcher.md) for a watcher that shares its address with busy connections.

**Tests.** `one_slow_handshake_exhausts_the_exempt_time_until_it_is_refilled` and `an_accepted_connection_loses_its_exemption_with_the_exempt_time`.
