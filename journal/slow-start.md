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

A process started with the normal view timeouts, and each doubling took about six abandoned views. At 1,000 ms, start-up until the first
view took 46 s and each view about 9 s. At 800 ms, blocks became final after three doublings, at 0.2 per second. A running network has
already paid these costs. That rate is below the incident's, so disk latency is a plausible cause of the incident but not a proven one.

## Options

| Option | Verdict |
|---|---|
| Double sooner after a very slow view | Not built: a partition would lengthen the timeouts too, and with them the failover |
| Measure the disk once at start-up | Not built: one slow sample would last for hundreds of blocks |
| Follow the time that creating each view's journal file takes | Chosen. No crash or partition affects it, and one fast creation undoes it |

With only that change, the first block still came in view 7. The library creates its proposal cache with the first block that it
stores, and each leader in turn missed its view for that. The cache is now created before the engine starts.

`devnet up` with four validators, an executor and a watcher, syncs of 0 to 2 s, on a busy machine, three runs each:

| Build | Until it sees a new block | Result |
|---|--:|---|
| 0.2.0 | over 250 s | All failed: one timeout, and twice "no quorum" |
| Timeouts follow the disk, and the [longer notarization timeout](failover.md) | 249, 224, 217 s | Ready after 320, 306, 289 s |
| The cache is also created first | 164, 167, 156 s | Ready after 237, 259, 247 s |

In the first of the last three runs, 92 s passed before the first certificate, nearly all in opening storage: the library creates
files one at a time, with three syncs each. A block then took about 12 s, so slower disks can still exceed the client's 20 s timeout.
