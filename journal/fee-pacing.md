# How a bulk write avoids raising its own fee

**Problem.** 20,000 jobs with inputs of 4 KB were planned at 1,204.84 and burned 412,335.27. The client kept at least 24 chunks of 64 KiB pending, a block takes 16,
and the fee rises with each block that leaves transactions waiting. At a minimum fee of 0.01 the rounding makes the first such block double it.

| Option | Result |
|---|---|
| At most one block of bytes unconfirmed | Not built. A receipt takes 4 to 8 blocks, so an ordinary night would take several times as long |
| A maximum fee in the transaction, or a pause until the fee is low | Rejected. A rival that fills blocks would stop the night |
| Bytes by the wall clock alone | Not enough. Sends pile up while blocks are late, or while other lanes or execution time leave less than a block |
| Bytes for each observed block, and a pause at a surcharge | Chosen |

The sender gets 768 KiB for each block that it sees. At a surcharge it pauses and halves that rate, down to 128 KiB, which cannot fill a block.
If the fee does not fall while it has nothing pending, or rises near that lowest rate, others are the cause. It then sends at the full rate for 64 blocks, and checks again.
A write below 768 KiB reads nothing for this.

**The simulation** in `pacing.rs` sends 80 MiB. The table has the mean multiple of the minimum fee, at a minimum of 0.01.

| Chunks that a block takes | State seen after 2 blocks | 4 | 8 |
|---|--:|--:|--:|
| 12 or more | 1.00 | 1.00 | 1.00 |
| 8 | 1.12 | 1.26 | 1.81 |
| 6 | 1.17 | 1.36 | 1.98 |
| 4 | 1.27 | 1.62 | 2.53 |

So twice the minimum holds while the lane gets three eighths of a block. The test starts there: with less, the sender is not alone.
A rival that fills every block slows it by 4%, and it then pays 735 times the minimum. The worst periodic rival, which fills 2 blocks in 11, slows it 5.4 times. The test allows 6, the ratio of the rates.

**Wrong guesses.** The first version took only the exact lowest rate for others' load. Each free block raised the rate a little, so a rival that filled every second block
held the sender near it for good. A step of 8 KiB a block also paid more than one of 4 KiB, and finished no sooner.

**Measured** on four validators with blocks of 400 ms, on a busy machine:

| Batch | Before | After |
|---|---|---|
| 20,000 jobs of 4 KB | 412,335.27 in 25 s, with blocks of 250 ms | 1,004.94, the minimum, in 62 s |
| 40,000 jobs of 30 bytes, three times | 7.4, 5.6 and 5.7 s | 7.7, 5.6 and 5.7 s, at the same fees |
| The same, beside an unpaced rival that fills the blocks | | 7 s, for 3,159.23 of a stated maximum of 57,730.38 |

**A race in its test.** `a_lone_submitter_sends_no_more_than_a_block_takes` produced blocks until the first jobs arrived, and failed once on a busy machine.
A block in that gap rightly admits more, so the test itself had made the backlog. It now produces none after the batch's creation, and also requires that over half a block is sent.

## Protocol 7: the largest sender does not count

**Problem.** 400,000 jobs without compute were final after 103 s with 100 validators, and their submission took just as long. No job ever queued, and most validators were
a third idle. The claims of earlier jobs take two thirds of a block, so the sender's 768 KiB left a backlog and raised the fee. It then paused and halved its rate.
The log has gaps of 1 to 3 s in which the `general` lane was empty.

| Option | Verdict |
|---|---|
| Halve less, or recover faster | It pays more, as the table above shows, and still pauses |
| Send what the other lanes left of the last blocks | The client sees no blocks, and its view is 4 to 8 blocks old |
| No surcharge while a lane has one sender | One transfer of anybody would end the exemption |
| Leave out the largest account | An account's keys each have a share of the lane, so it could delay others at the minimum fee |
| **Leave out the largest key (chosen)** | One key has one share. The other keys get theirs first, so its backlog delays only itself |

The lane is now full only if the other keys have over 128 KiB in the block. A flood that delays others needs many keys, and pays as before. One key can fill the
spare space of every block at the minimum fee. It could already take nearly all of it, by leaving nothing waiting.

The pacer stays for protocol 6 and for two bulk senders at once. Under protocol 7 it allows 1 MiB a block. In its simulation a lone sender needed 1.4 to 1.5 times the blocks
that the lane's capacity allows, unless that was 12 chunks or more. It now needs 1.0 to 1.2 times as many.

A backlog is now normal, and a chunk can wait over 12 blocks without any censor. Such resends went to 10 and then 100 validators, at up to 25 MB/s, and one of those
validators had no idle time for 7 s. They now go to 3, 9 and so on.

### The window of pending chunks

It grew by one for each receipt within 9 blocks, and shrank by one for each later one. A receipt shows the queue of 9 blocks ago, so behind a backlog the window swung between 24 and 128.
The table has the simulation's blocks over the minimum for 4, 8 and 15 chunks a block, with the state seen 6 blocks later.

| Rule | Blocks | Receipts after over 12 blocks, of 1,280 |
|---|---|---|
| The old one | 1.07, 1.28, 1.17 | 524, 384, 0 |
| The same from 40 chunks on | 1.02, 1.17, 1.14 | 676, 416, 0 |
| Steps in proportion to the error, for 11 blocks | 1.02, 1.07, 1.22 | 41, 69, 0 |
| Towards 11 blocks, by the pending chunks at the send | 1.02, 1.09, 1.30 | None |
| **The same by the window at the send (chosen)** | 1.02, 1.07, 1.20 | 1, 0, 0 |

If the state is seen 8 blocks later, 15 chunks a block take 1.6 times the minimum instead of 1.3, because the window grows more slowly.
