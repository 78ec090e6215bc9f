# A validator on a slow link downloaded the same blocks without end

**Found by** the tester of unreproduced reports, a model.

**Symptom.** At 50 Mbit/s it received 2,396 MiB for 34 MiB of blocks, and did not rejoin.

**Cause.** The library repeats a request after a fixed 2 s and discards the late reply. The repeats made every reply late.

**Fix.** The library's timeout is 60 s, and a wrapper of its channel ends a request after 2 s unless the link is busy. A reply defers
timeouts by twice its own latency, and by at most 8 s per MiB, so a fast link behaves as before. The same case now takes 12 s and 35 MiB.
Fewer concurrent requests would only have moved the limit to a slower link.

**Failed attempt.** The test first took 81 s with the fix. The simulated network delivered a batch of eight messages only with its last
byte. It now delivers long writes in parts.

**Cost.** The wrapper depends on the first nine bytes of the library's messages. A faulty peer's late block can defer a retry by 8 s. Below
about 4.5 Mbit/s, 32 full blocks still exceed the timeout.

**Tests.** `full_blocks_are_fetched_once_over_a_slow_link`, `block_requests_to_frozen_peers_are_repeated_within_seconds`.
