# Clocks

## Problem

The library computes every deadline and rate limit from `Clock::current`, which its Tokio runtime reads from the
wall clock. On 0.3.0 a step back of 50 s halted a validator for 93 s, and after all clocks went one hour forward and
back the chain made no block, while every status said `voting`. A validator that started two minutes off was refused
in the handshake, and nothing named the clock. Three places had grown their own guard against a clock that was set
back; none covered the library's peer network.

## Timers

One wrapper makes the runtime's clock monotonic, for the library and the validator alike, and the three guards are
gone. The time of day is a separate method that only `network_time.rs` and the clock exchange call.

## The time of day

| Option | Why not |
|---|---|
| Anchor the monotonic clock at start and use it for everything | A validator that starts with a wrong clock stays wrong until it restarts |
| Keep the wall clock in handshakes and votes, and report refused handshakes | The library does not say why a handshake failed, and an unauthenticated timestamp could make any validator blame its clock. The validator is still down until someone acts |
| Compare the local clock with block timestamps | Gives no diagnosis when the chain has stopped |
| **Exchange clock readings and use their median** | Chosen |

The rejected options were argued, not built. The diagnosis needs the peers' clocks in any case. Once a validator has
them, using their median costs ten lines and turns "rejoins once corrected" into "never leaves". Blocks continue even
when no two clocks agree, because all validators select the same median.

The handshake's time check only rejects a replayed first message early. Such a replay cannot complete, and the
listener's rate limits bound its cost, so the check is off. `Duration::MAX` as the bound would panic in the library.

A reading is stored relative to the monotonic clock and never expires. With an expiry, a validator that returns from
a partition would stamp one block from its own clock, and a timestamp 50 s ahead freezes the following ones for 50 s.
For the same reason a reading precedes each survey reply: a starting validator has a quorum of them before it votes.

## Timestamps may decrease

With the old rule, one hour on all clocks would freeze the timestamps for an hour after the correction, and a wrong
year for a year. Displays and the dispute throttle need their differences, so a timestamp now returns to the network
time when its parent's is more than 60 s ahead. A timestamp also has a lower bound now: before, a leader could repeat
its parent's after an outage of any length.

## Stepping the clock of one process

Time namespaces do not offset the wall clock, and a test hook in the validator would miss the fault in question: a
read of the wall clock that nobody knew of. So `bench chaos` preloads a 20-line library that adds an offset from a
mapped file. The steps run beside the fault schedule, whose seeds keep their faults, and no check allows for them.
