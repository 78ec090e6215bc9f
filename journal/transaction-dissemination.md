# Transaction dissemination

## Problem

10,000 transfers/s of 151 bytes are 1.51 MB/s. Flooding them among 100 validators delivers up to 99
copies to each: 1.2 Gbit/s. Yet a transaction must pass 33 censoring leaders within 5 s.

## How many leaders to send to

`gerdt bench ledger --validators 31 --rate 2000 --request-size 10 --duration 12`, seeds 1 to 3, the
variants alternating, with `LEADER_COUNT` changed. The machine had 32 cores and a load average of 45
to 204 from other work, so latencies are noisy.

| Sent to | CPU per validator, s | p99 inclusion, s |
|---|---|---|
| The current leader | 2.5, 2.5, 2.1 | 1.76, 4.91, 3.60 |
| **The next three leaders** | 2.5, 2.1, 2.0 | 1.02, 2.69, 1.77 |
| The next 31 leaders | 3.2, 3.5, 2.8 | 1.49, 0.82, 3.18 |

One leader saves no CPU and was slower in every round. Sending to all costs 28% to 67% more CPU.

The set never widens. It slides: an overdue transaction is offered to the next three leaders in
every block interval, so each leader sees it before its turn.

## Bodies or identifiers

Senders repeat transactions to all validators, so under a backlog 100 validators would each forward
a block's worth to one leader: 100 MB per view. Announcing identifiers avoids that but adds a round
trip. So each validator pushes bodies within 2 MiB / n per interval and announces the rest. This is
arithmetic; the two pure forms were not measured.

A Byzantine validator can announce an identifier first and withhold the body, which suppresses that
fetch for an interval, repeatedly. Pushed bodies and the sender's own resends are unaffected.

The first version allowed a block's worth per message. Peers are served round-robin by message, so 33
peers could queue 230,000 signatures ahead of an honest one. Messages now hold 256 transactions.

## Censors

A censor acknowledges a transaction and discards it. Forwarding cannot help a client whose first
validator is a censor, and that turned out to set the tail.

| Run (one each) | Client's first resend | p99 inclusion |
|---|---|--:|
| 31 validators, 10 censors, 2,000/s | After 12 blocks | 6.49 s |
| The same | After 5 blocks, and it keeps a new validator for 3 s | 3.08 s |
| 100 validators, 33 censors, 500/s | The same | 16.47 s |

The last run misses the 5 s target. It had a load average of 185 and blocks of 1.06 s instead of 0.4 s,
so it does not separate the design from the machine.

## What this leaves to consensus

Most validators first see a transaction in its block, so blocks cannot be sent as digests. A leader
that sent each block to 99 peers would need the same 1.2 Gbit/s, which is why large blocks are relayed.
