# A validator does not rejoin at 1 Mbit/s

**Found by** the tester of the validators, a model. A validator that the quorum needed lacked 12 MiB, which takes 101 s at 1 Mbit/s. After 240 s and
27 MiB it was still catching up, and the chain was halted, in 2 of 2 runs. It logged `started a state sync` for the same state about every 40 s.
It rejoined in 52 s at 3 Mbit/s, and in 20 s at 10 Mbit/s.

**Suspected cause.** A state sync starts beside the block backfill, and its parts fill the link. The peers' offers queue behind them for longer than
`OFFER_TIMEOUT`, so the download counts as obsolete and starts again.

**Still open.**
