# A follower

## Problem

Every read cost a validator a proof, an insurer could not hold its own copy of the ledger, and an added validator synced only once it already counted toward f.

## How blocks reach it

| Option | Needs from validators | What a faulty follower costs them | Verdict |
|---|---|---|---|
| A secondary peer of the consensus network | Each lists its key, and restarts | Handshakes and requests on the sockets that carry votes | Rejected |
| Polling changed rows with proofs | A new kind of proof | Proofs of every row. And it would execute nothing, so it would check nothing | Rejected |
| Pulling blocks over HTTP | Nothing | A share of the API's queues, which are already fair and below consensus in priority | Chosen |

The follower is a `Node` whose `ConsensusHandle` is written by a survey of certificates. Execution, state sync, the archive's repair and the HTTP API are the validator's code.
State sync got a transport trait, and nothing else changed in it.

| Where a validator reads the blocks | Cost | Verdict |
|---|---|---|
| A ring in memory | Up to 128 MiB on every validator, and empty after a restart | Rejected |
| A ring that fills on demand | After a failover the next validator has nothing, so each costs a state sync | Rejected |
| The consensus archive, at a limited rate | Two reads per block by the task that also serves consensus: at most 1,280 blocks or 20 MiB per second | Chosen |

These figures are limits from the code. One run of 12 s each, on four validators with a block interval of 250 ms, just after a submission of 3,000 tiny jobs:

| Readers | Blocks per second | Lag of the followers |
|---|--:|--:|
| Six followers | 3.91 | 0 blocks |
| And eight loops per validator that download the same 64 blocks | 3.92 | 1 to 5 blocks |

Those blocks were mostly empty. The cost under full blocks, or with 100 validators, has not been measured.

## What reading the existing code changed

- Peer connections authenticate offers of states, and plain HTTP does not. A forged state would never be served, because the next header checks its root, but the follower
  would stop for good. So the operator key signs each sync reply.
- A validator keeps one old state, for whoever fetched from it last. An anonymous follower could have displaced a rejoining validator's, so followers have their own.
- The client skips the certificate of a header that it has cached. That is right for a reader, but a follower passes certificates on, so it verifies each one.
- A client with one URL stops at that URL's refusal, and repeats to the same URL. So the follower counts the repetitions of each transaction, widens its fan-out like a client, and reports only
  the refusals of f+1 validators. Admitting writes to a local mempool was rejected: one that no validator includes would reserve its sender's funds there.
