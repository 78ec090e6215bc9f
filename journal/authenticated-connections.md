# Authenticated connections

## Problem

A lie becomes final if a watcher cannot read or challenge for one window. The API shared its capacity by address first, and only within an
address by account. But addresses cost nothing, and a watcher may share one. Successive fixes had added claim stages, buffer slots, exempt polls and a
budget of handshake time, and four known issues remained. They had one cause: with HTTP/1.1 a watcher opens a new connection whenever it has one more request,
as for a challenge during a long poll, and a validator cannot tell a new connection from a flood.

## Decision

- A credential moves a connection into separate slots, which anonymous traffic cannot evict. The account is the root of every share, and all anonymous traffic is one more.
- A worker opens one HTTP/2 connection to each validator before it needs it, and so needs no handshake at the critical moment.
- One table type bounds connections and requests, and one queue type orders socket reads, threads and downloads.
- A validator accepts only its own URLs as a credential's audience. Before, a replayed credential got a subgroup of its holder's share.

## Options

The tests count tasks on a runtime with one thread. Each variant is the present code with one change, beside 100 anonymous connections of the watcher's
address that pipeline requests. The figures are the flood's requests that are served first.

| Variant | First read | Each later read | New TLS connection | Established connection, beside 500 concurrent handshakes |
|---|--:|--:|--:|--:|
| **Chosen** | 100 | 4 | 16 | 12 |
| No turns: the runtime schedules | Over 200 | 100 | 108 | 200 |
| Turns by address, not by account | 199 | 103 | 115 | 209 |
| One queue for handshakes and requests | 3 | 4 | 210 | 0 |
| A full table refuses the newcomer, as `tower`'s limits do | Never, at the connection limit | 4 | 16 | 12 |

The others were not built. Their figures are calculated.

| Option | Figure | Verdict |
|---|---|---|
| A runtime each for anonymous and established connections | An account with 100 busy connections costs another 100 requests per read, as without turns | Isolates the two kinds, but not accounts |
| A permit for each poll of a connection (the old design) | 1,463 lines against 1,402; four known issues against none | Every shared queue needed an exemption, and three bugs were missing ones. A request now runs in its own task |
| HTTP/2 for everyone | 256 streams on each of 8,192 connections: 2.1 million unread replies | It needs a credential, and only the first is verified: one read can hold hundreds of requests |
| Results and shards on the established connection | A challenge waits for up to 34 MiB: 2.9 s at 100 Mbit/s, and 29 s of a 60 s window at 10 | Rejected. Uploads could also take all 256 streams |
| The operator key as the audience | One more round trip to each of 100 validators | A Byzantine validator would name another's key |
| Client certificates | No protection behind a proxy that ends TLS, or without TLS | Rejected |
| Funds per connection as the only rank | An account with 6,144 times a watcher's funds takes its only connection with uploads | A key's further connections go first |
| That rule for requests too | One account with 2,560 keys and `min_bond` leaves any other key one buffer | Requests rank by funds alone: the attacker needs 1,280 times the funds of a watcher with two |
| Weighting turns by funds | An account with 1,000 times the funds delays each read by 4,000 tasks instead of 4 | Funds decide only who keeps a slot |

## Costs

- Every worker holds a connection to every validator, and sent each a request every 20 s, [now every 50](idle-cost.md). Before, an idle worker held one.
- An account with 1,000 machines has the share of one with a single machine, once a queue is contended.
- At first only the count of requests bounded bodies of up to 40 KiB, at 480 MiB. In a test, 8,001 were held at once. Now 2,560 may exceed 2 KiB, which is 119 MiB in all;
  the old design had 122. Beyond that the newest is refused, because evicting the oldest [collapsed throughput](bugs/buffer-eviction-collapses-throughput.md).
- A client that reaches a validator by an unlisted URL is anonymous. Workers log that.
- TCP cannot tell a half-close from a close, so an abandoned request now runs to its end, unless it has `gerdt-cancel-on-close`.

## What remains

A watcher that starts during a flood of handshakes from its own address competes with them for its first connection. Beside 500 concurrent ones it waits for
2,496 requests of the flood, against 20 if they come from another address. It retries until it has a connection, and then keeps it.

We found no way to make those handshakes harmless, and built neither of these:

- A credential in the ClientHello is readable and replayable, and a forged one still needs a read and a signature check.
- Serving the newest handshake first passes a test with a fixed backlog. But a few connections that keep sending single bytes would then starve every older one.

So a verifier's windows wait for it, and every worker says that it lacks its connections. Anonymous reads and downloads have no guarantee.
