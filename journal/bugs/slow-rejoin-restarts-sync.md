# A validator does not rejoin at 1 Mbit/s

**Found by** the tester of the validators, a model. A validator that the quorum needed lacked 12 MiB, which takes 101 s at 1 Mbit/s. After 240 s and
27 MiB it was still catching up, and the chain was halted, in 2 of 2 runs. It logged `started a state sync` for the same state about every 40 s.
It rejoined in 52 s at 3 Mbit/s, and in 20 s at 10 Mbit/s.

**Cause.** A state sync starts beside the block backfill and requests 7 parts of up to 512 KiB from each peer, whatever the link's rate. A peer's offers
share the channel with its parts, so with 3 peers they wait for up to 88 s. They expire after `OFFER_TIMEOUT`, 10 s, and the download starts again.
A simulated link shows this with the real request schedule and offer table. It omits the backfill, and no real validator was traced.

**Still open.** No fix was built. Two short ones were rejected:
- Renewing a peer's offers with each of its parts. One part takes 12.6 s on a third of the link, which already exceeds the timeout.
- A longer `OFFER_TIMEOUT`. Requests also expire after 10 s and are repeated, so the queues would keep growing, and a download would wait longer for dead peers.

The request slots and both timeouts probably have to follow the measured rate. More peers queue more parts, so larger sets should need faster links.

**Test.** `offers_stay_valid_while_parts_fill_a_slow_link`, expected to fail at 1 Mbit/s. Its control at 10 Mbit/s passes.
