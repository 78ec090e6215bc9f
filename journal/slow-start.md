# Starting a network on an overloaded machine

## Problem

`devnet up` once ended with "timeout after 300s waiting for blocks" at a load average of 3,100. Networks that were already running still
finalized 0.4 to 1.2 blocks per second. The logs were lost, so we tried to reproduce it with four validators.

## Measurements

No deadlock appeared. All 547 networks with staggered starts, or with random `SIGSTOP` pauses of up to 6 s, became ready. The 318 of them
on tmpfs needed at most 4.9 s after the last pause. The others shared a saturated disk and needed up to 68 s.

We suspected [colliding dials](peer-connections.md), but builds from before and after that change started equally fast under CPU load.

Slow disks reproduce the error. We replaced the validators' `fsync` and `fdatasync` with a random delay, on a busy machine, two runs each:

| Mean delay | Until `devnet up` sees a new block |
|--:|--:|
| 200 ms | 45 s, 47 s |
| 400 ms | 110 s, 145 s |
| 800 ms | 236 s in one run, not recorded in the other |
| 1,000 ms | Timeout after 300 s in both |

A process starts with the normal view timeouts, and each doubling takes about six abandoned views. At 1,000 ms, start-up until the first
view took 46 s and each view about 9 s. At 800 ms, blocks became final after three doublings, at 0.2 per second. A running network has
already paid these costs. That rate is below the incident's, so disk latency is a plausible cause of the incident but not a proven one.

## Decision

The rule is unchanged. Doubling sooner after a very slow view would shorten such starts, but could also lengthen the timeouts after a
partition, and with them the failover. We did not build it.

While the timeouts still grow, a gap between blocks can exceed the client's 20 s timeout. `devnet up` then fails with "no quorum" as it
authorizes the watchers.
