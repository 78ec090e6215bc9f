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

None was measured against another. The tests count tasks on a runtime with one thread.

| Option | Verdict |
|---|---|
| `tower`'s `ConcurrencyLimit`, `LoadShed` and `Buffer` | They refuse or queue the newcomer, so whoever holds the permits keeps a watcher out. None can evict, or has a key. We use hyper's limits on streams, heads and buffers, and `tower` only to call the router |
| A runtime each for anonymous and established connections | Isolates the two kinds, but not accounts from each other |
| A permit for each poll of a connection (the old design) | Every shared queue needed an exemption, and three bugs were missing ones. A turn for each socket read needs none, because a request runs in its own task |
| HTTP/2 for everyone | An anonymous client could leave 256 replies unread on each of 8,192 connections. It needs a credential, and only the first is verified: one read can hold hundreds of requests |
| Results and shards on the established connection | A challenge would wait behind 34 MiB in the socket's buffer, and uploads could take all 256 streams |
| The operator key as the audience | A client with a configured URL must ask for it, and a Byzantine validator would name another's |
| Client certificates | A proxy that ends TLS drops them, and chains without TLS would have none |
| Funds per connection as the only rank | A rich executor's uploads would displace a poor watcher's only connection. So a key's further connections go first |
| Weighting turns by funds | A rich account could then delay a poor one without bound. Funds decide only who keeps a slot |

## Costs

- Every worker holds a connection to every validator, and sends each a request every 20 s. Before, an idle worker held one.
- An account with 1,000 machines has the share of one with a single machine, once a queue is contended.
- The count of requests alone bounds bodies of up to 40 KiB: 480 MiB at worst, and 160 MiB without funds. The buffer slots had held that to 122 MiB.
- A client that reaches a validator by an unlisted URL is anonymous. Workers log that.
- TCP cannot tell a half-close from a close, so an abandoned request now runs to its end, unless it has `gerdt-cancel-on-close`.

## What remains

A watcher that starts during a flood of handshakes from its own address competes with them for its first connection: nothing identifies it before the handshake.
It retries until it has one, and then keeps it. Anonymous reads and downloads have no guarantee.
