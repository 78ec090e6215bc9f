# Watermarks instead of drained bits

## Problem

A deadline expired once f+1 leaders had each proposed a later block with the lane empty. With 100
validators that is 34 blocks, and 67 if f of them clear their bits: 8 to 17 s on a 3 s window. And a leader
sets no bit while one new transaction is left over, however old the deadline.

## Design

Every validator signs "what I admitted below height e is included or invalid", any leader includes that, and
the ledger takes the (2f+1)-th highest e. The rest of the ledger still sees one inclusion height per lane, in
the same row as before.

The model checker came first. Its validators are a Byzantine one, two that gave a receipt, and one that was
restarting and so holds nothing. With f+1 planted, the first and the last close the window on a lie, and both the model
and the random adversary report P5.

| Question | Options | Choice |
|---|---|---|
| Encoding | A header field; one BLS aggregate; a transaction per validator | Transactions, of 143 bytes. The header is released. Honest validators' heights differ, so an aggregate needs a pairing per distinct message |
| When to sign | Every block: 14 KB and 100 signatures with 100 validators, 5 GB a day on an idle chain | When a deadline awaits it, and every 32 blocks so that `status` can tell an idle chain from a stalled one. Idle, that is 3 watermarks a block |
| Where they wait | The `general` lane | A table of their own, one per signer. That lane is shed first and can be full |
| The receipt | A new `Admission` variant; a new submission endpoint; a second request | A second request. Old clients cannot decode a new variant, and a new endpoint would lose challenges at validators that have not upgraded. The receipt has the height of the first `pending`, so the round trip costs no time of the window |

A signature per validator and block is about 2.5 ms of batch verification at 100 validators, 1% of a core.
That is computed from the rate of transfers, not measured.

## What it gains alone

One tiny job, five times in a row, on one machine with a load average of 100 to 135 on 32 cores. Release 0.3.0 against
the commit "Expire deadlines by watermarks instead of drained bits" without the new scheduler, in the slower `dev` profile.

| Validators | Blocks from deadline to finality, bits | Watermarks | Submission to `batch wait`, bits | Watermarks |
|--:|---|---|---|---|
| 4 | 2, 2, 2, 2, 2 | 1, 1, 1, 1, 1 | 5.4 to 6.6 s, median 5.7 | 5.2 to 6.2 s, median 5.5 |
| 31 | 11, 11, 11, 11, 11 | 2, 2, 1, 2, 2 | 8.8 to 10.8 s, median 9.3 | 5.9 to 7.9 s, median 6.6 |

## The slack that the bits hid

`gerdt watch`, for which no window waits, defended 200 tiny jobs without a verifier against four liars, with
`base_window_blocks` = 12, while `bench ledger` offered transfers and one third of the validators censored. The
machine's load average was 58 to 230 on 32 cores.

| Validators | Transfers/s offered | Blocks from the lie to the challenge on the ledger | Lies that became final |
|--:|--:|---|---|
| 4, one admission queue | 8,000 | 3 to 6; in a second run 3 to 4 | **25 of 100; 24 of 96** |
| 4, claims admitted separately | 8,000, final after 6.8 s at the median | 2 (73 lies), 3 (17), 4 (7) | 0 of 97 |
| 31, the same | 1,000 | 6 to 11, median 7 | 0 of 96 |

The first row was a surprise. The lost challenges had been sent, and had no receipt for 20 s. They waited for an
admission thread behind transfers from the same address, and a watermark cannot see what is not admitted yet. Holding
the watermark for queued requests was rejected, because anyone could then hold it with a queue of junk. Requests with
a claim got threads of their own instead.

So the margin is 8 blocks with 4 validators. With 31, on a machine oversubscribed sevenfold, the slowest challenge was
on the ledger one block before the deadline; it was in time earlier, at its receipts, whose height was not recorded.
At 16,000 transfers/s the flood used up the 4,096 requests of the address that it shared with everything else, and the
run could not start. A watcher must not share its address with a flood.

The random adversary let its watcher take 11 blocks where a reopened window guarantees 10. It had passed because
bits expired late. Seed 81 finalized a lie once they did not; the watcher now takes at most the 10.

## Holes in the first design

**A validator change breaks the quorum intersection.** Receipts from A, B and D of four; D is replaced by E; A is
Byzantine, and A, C and E sign. Shrinking from seven to four is worse: three old watermarks, which expired nothing,
would be a quorum at the switch, even against a live sender. So the switch resets every validator to the inclusion
heights, a watermark names its set, and everyone is silent for 6 s so that senders repeat. A dead sender is
covered across a change only by receipts from all validators, which is what version 3 demanded always. Closing that
too would make the switch wait for the lanes, and so let a flood block the removal of a validator. Not built.

**Silence after an overflow became a cheap stall.** With bits, an attacker had to silence 2f+1 validators. Now f+1
suffice, or one if f withhold, and 32 MiB of challenges that expire in the next block are free. A client's challenge
that does not fit in memory is now saved anyway, and holds the watermark only while it is valid. Silence needs 256 MiB
more on disk while memory is full, which is seconds of blocks full of bonded challenges. The `claim` lane can still
be silenced this way; that delays lease and verification deadlines, and no window.

**A lagging validator vouches for a whole window at once.** It cannot admit a challenge until it has executed the claim,
and may then execute 12 blocks in 50 ms. The old rule, no bit while lagging, ended with the lag. A watermark now
stays within one window of what the validator had executed half a window earlier.

**A restart forgets receipt heights.** Storing them needs a new row format. Instead a challenge from before the restart
holds its lane at 0 until it is included, which takes a few blocks.
