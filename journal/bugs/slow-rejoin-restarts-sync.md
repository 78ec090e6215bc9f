# A validator did not rejoin at 1 Mbit/s

**Found by** the tester of the validators, a model. A validator that the quorum needed lacked 12 MiB, which takes 101 s at 1 Mbit/s. After 240 s and
27 MiB it was still catching up, and the chain was halted, in 2 of 2 runs. It logged `started a state sync` for the same state about every 40 s.
It rejoined in 52 s at 3 Mbit/s, and in 20 s at 10 Mbit/s.

**Cause.** A state sync starts beside the block backfill and requests 7 parts of up to 512 KiB from each peer, whatever the link's rate. A peer's offers
share the channel with its parts, so with 3 peers they wait for up to 88 s. They expire after `OFFER_TIMEOUT`, 10 s, and the download starts again.
The backfill also [repeated its requests](backfill-retries-saturate-link.md), which alone kept the chain halted.

**Fix.** Expired offers end a download only if f+1 peers offer another state. A peer has one request slot, and one more for each reply of the last 10 s.
A reply renews the timeouts of the requests behind it. At 1 Mbit/s and 12 MiB behind, one run each:

| Validators | Chain | Before | After |
|---|---|---|---|
| 4 | Halted | No block in 331 s | 185 s, 18 MiB |
| 4 | Halted 35 s later | | 343 s, 38 MiB |
| 4 | Running | | 365 s, 41 MiB |
| 10 | Running | | 475 s, 54 MiB |

**Rejected.** Renewing offers with each part, because one part outlasts the timeout. A longer `OFFER_TIMEOUT`, because repeated requests would fill the queues.

**Cost.** A peer gets its seven slots after three round trips. The backfill and the sync still fetch the same data.

**Test.** `a_download_over_a_slow_link_neither_restarts_nor_repeats_many_parts`.
