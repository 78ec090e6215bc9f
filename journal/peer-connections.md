# One dialer for each pair of validators

## Problem

The test that kills the next f leaders of 16 failed with a block gap of 3,005 ms against a limit of 3,000 ms. The first response was a
15 s warm-up in the test. That was wrong: it hid a defect, and it is removed.

Later commits changed the schedule, and the test's seed passed again without the warm-up, at 2,640 ms. So we ran two of its cases on 16
seeds. One took 3,472 ms.

## Cause

The network library refuses a peer's connection while it dials that peer, and for the 500 ms cooldown after the start of that dial. It
dials again after 500 to 1,000 ms. When both sides dial, each refused attempt starts a cooldown that is likely to refuse the other side's
next attempt. In one run, 139 of the 220 failed dials had completed their handshake and were refused afterwards.

With f validators killed, the survivors are exactly a quorum. One that lacks a connection hears from less than a quorum, and the library
then does not skip silent leaders. The 3,472 ms run waited for three leader timeouts instead of two.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Shorter view timeouts | Passes the test, keeps the defect, and abandons more views under load |
| A shorter cooldown | The jitter is proportional to it. Below the handshake's duration, retries would collide again |
| Only one side ever dials | A validator with an unreachable address would lose half of its peers for good |
| One dialer, and the other side dials during one second in five | Chosen. It needs no synchronized clocks and no change of the wire format |

The library dials *primary* peers and only accepts *secondary* ones. Its block cache and block requests ignore secondary peers, so
`PeerSet` gives those a list in which every peer is primary.

## Result

Simulated time, 16 validators, seeds 0 to 15.

| | Both sides dial | One dialer |
|---|--:|--:|
| Dials before the kill, 250 ms blocks | 298-351 | 120 |
| Seeds with all 120 connections at the kill, 250 ms blocks | 1 | 16 |
| Start to the third block, 250 ms blocks | 2.2-3.9 s | 1.2-1.7 s |
| Longest gap, 250 ms blocks | 2,991 ms | 2,155 ms |
| Longest gap, 400 ms blocks | 3,472 ms | 2,454 ms |
| Two validators, slowest first block of 32 seeds | 4,336 ms | 1,763 ms |

The last row is a new test. Its first draft allowed 1.5 s, on the wrong guess that the first dial always succeeds. In five seeds it comes
before the peer listens, which costs one retry, so the limit is 2 s. Eight seeds exceed that when both sides dial.

With real processes on one busy machine, 16 validators settled 3,000 transfers with a longest gap of 0.48 s. One new validator and two of
0.1.0, exactly a quorum of four, finalized blocks together.

## Limits

- Dials can still collide in the fifth second, or with a peer that runs 0.1.0.
- A validator with an unreachable address waits 4 s or more for half of its connections.
- Not measured on 100 validators.
