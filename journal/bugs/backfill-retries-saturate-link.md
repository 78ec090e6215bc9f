# A validator on a slow link downloaded the same blocks without end

**Found by** the tester of unreproduced reports, a model.

**Symptom.** At 50 Mbit/s it received 2,396 MiB for 34 MiB of blocks, and did not rejoin.

**Cause.** The library repeats a request after a fixed 2 s and discards the late reply. The repeats made every reply late.

**Fix.** The library's timeout is 3 minutes, and a wrapper of its channel ends a request after 2 s unless the link is busy. A reply defers
timeouts by twice its own latency, and by at most 8 s per MiB, so a fast link behaves as before. The same case now takes 12 s and 35 MiB.
Fewer concurrent requests would only have moved the limit to a slower link.

**Below 4.5 Mbit/s** the first reply takes over 2 s, so all requests were repeated several times before it. Now a peer with an expired
request gets only probes, requests for a block that does not exist, until it has sent what it owes or answers one. A late reply is kept, and
answers the library's next request to its sender. That still took 43 MiB for 12 at 1 Mbit/s, because other peers were asked too. So once
f+1 peers reply slowly, timeouts follow their whole latency: 18 MiB.

**Failed attempt.** The test first took 81 s with the fix. The simulated network delivered a batch of eight messages only with its last
byte. It now delivers long writes in parts.

**Cost.** The wrapper depends on the library's message format. A faulty peer's late block can defer a retry by 8 s. Late
replies take up to 32 MiB. After a lost request, the next one to that peer takes another round trip.

**Tests.** `full_blocks_are_fetched_once_over_a_slow_link`, `full_blocks_are_fetched_once_at_2_mbit_per_s`, `block_requests_to_frozen_peers_are_repeated_within_seconds`.
