# The consensus library

## Problem

100 rival validators need sub-second blocks, certificates that 2,000 workers can check cheaply, no key
ceremony, and a way to run the shipped node under faults from a seed.

## Options

Throwaway prototypes: 100 processes on 22 cores, loopback, 1 KiB blocks, unpaced. Repeats varied by 25%.

| Engine | Block interval | CPU per block and node | Certificate | Sent per block and node |
|---|--:|--:|--:|--:|
| **commonware Simplex 2026.10.0, BLS multisignatures** | 192 ms | 31 ms | 104 B | 80 kB |
| The same with Ed25519 | 208 ms | 32 ms | 4,345 B | 938 kB |
| Malachite 0.8.2, lightly tuned | 526 ms | 106 ms | | |

Malachite's double-signing fixes were in a release that could not be installed, and aleph-bft is inactive.
Threshold BLS would need a key ceremony for every set change.

## What the library leaves to us

| Gap | Remedy |
|---|---|
| A node with a lost disk votes twice | [The voting guard](voting-guard.md) |
| The leader uploads each block 99 times | [Relayed shards](block-relay.md) |
| A rejoining node slowed the prototype from 76 to 29 blocks/s | No engine runs until the node has caught up, and a lagging leader declines at once. A simulated test holds the others within 5% of the interval |
| Proofs of possession are not checked; conflicting votes are reported unverified | Both are verified |
| A certificate is readable before it is durable | The certificate store syncs on each write |
| Backfill can starve behind a busy mailbox | Client requests never reach that mailbox, and no engine runs during catch-up. Not reproduced |
| Delivery can stall on a floor that waits for its block | A floor is set only to a block that is already local. Not reproduced |
| Two torn writes can revive an index entry | A block is rehashed before it is stored as final, and compared with its certificate. A mismatch stops the node. Not reproduced |
| One inbox per channel, for all peers | Application channels drain into per-peer queues that are served round-robin |
| An exceeded channel rate pauses the whole connection | Application channels are limited by queued bytes instead |
| A damaged last index page is discarded like a torn write | Found by flipping bits in each directory: the node waited forever for a block that it had acknowledged. It now stops with a message |

## Pacing

The library has none. Header timestamps were rejected as the rule: after an outage, faulty leaders could spend
the lost time on a burst of blocks, and a validator with a slow clock would stop voting. Instead each voter
waits one interval, on its own clock, after its vote for the parent. Leaders propose a quarter of an interval
early, so that transfer and disk syncs overlap that wait. In the simulation two of four validators cannot shorten
the interval, and three can.

## Timeouts

A crashed leader costs a full timeout until it has been silent for the inactivity timeout, which the library
requires to be the longest. The first guess, 1.9 leader timeouts, was meant to bound a mass crash at two of them.
It ignored that validators can crash well into the first failed view: killing the next five leaders of 16 gave a
gap of 3,008 ms. The inactivity timeout is now the interval plus 1.1 s, and the test varies the time of the crash.

Timeouts that short are a liveness hazard, and the library's are fixed: with verification slowed to 4 s, the
test of a slow network fails without back-off. Restarting the engine with longer timeouts would lose the votes in
memory and race with its open files. Instead the engine runs on a clock whose rate halves after six slow
certificates. That test now finalizes after two doublings.

On separate machines, blocks that took 2-3 s to execute made three of four views fail. A leader whose payload is
late now proposes an empty block, but only while a final block is still executing: an unconditional deadline could
yield empty blocks forever on a slow network, with no failed view to raise the timeouts. Its gain is not measured.

A limit on unexecuted ancestors was considered as back-pressure and dropped. Notarized blocks become final only
through a new block, so reaching the limit would halt the chain for good. The limit is on final blocks only.

## Figures

100 processes on loopback with real files, empty blocks, a 400 ms interval, a development build. The 32 cores
were shared with other work, so all rows but the first mostly measure that. 33 random validators were killed at once,
and the gap is the longest at one survivor in the next 20 s.

| Version | Load average | All execute block 1 | Interval | Longest gap, 33 killed | CPU per block and node |
|---|--:|--:|--:|--:|--:|
| Before the guard | 28-51 | 4.4 s | 395 ms | 1.20 s | 48 ms |
| With it | 203-210 | 7.6 s | 776 ms | 1.95 s | 40 ms |
| With it | 213-224 | 7.2 s | 682 ms | 1.73 s | 40 ms |
| With it | 204-205 | 4.8 s | 667 ms | 1.60 s | 49 ms |
| With the shorter inactivity timeout | 97-114 | 6.7 s | 521 ms | 1.31 s | 46 ms |
| The same | 136-147 | 3.8 s | 507 ms | 2.86 s | 40 ms |
| The same | 155-160 | 8.0 s | 819 ms | 1.26 s | 40 ms |

Each process had 10-13 threads and 45-51 MB resident. The prototype's longest gap was 3.2 s.

## The simulation

The library's simulated network would replace the handshake and connection code, and its simulated disk can lose
power only for all nodes together. Each simulated host is therefore its own runtime, with in-memory sockets and
files under the production network stack.

The first twins test was nearly vacuous, and a planted fault showed it: two pairs of twins among four validators
could not fork the chain. A peer keeps one connection per key, so a second twin rarely got a quorum in time to vote.
Partitions now let it catch up first, and the test requires that the twins really equivocated.

Equal seeds once gave different runs. The library shuffles its ready queue from the seed, but fills it in wake-up
order, which is random for Tokio's `watch` channel. Wake-ups are now sorted first; 21 of 21 seeds then repeated.

The last two sweeps ran seven scenarios on 49 and 28 new seeds and broke no promise. In one seed of each the twins
never equivocated, which fails that test's own check.
