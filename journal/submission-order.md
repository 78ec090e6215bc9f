# The order and pace of a submission

## Problem

The ledger leases the longest queued job first. But 2,000 executors have 32,000 slots, so they take each
job as it arrives, and the queue orders nothing. A 10^10-step job in the last rows started last, and its
run and its 23 s window followed everything else. This is from reading the rules; the gain of the fix was
not measured apart.

## Options

| Option | Verdict |
|---|---|
| Sort the jobs before numbering them | Best for the state tree too, but reports, payment identifiers and a batch's digest follow the file's order |
| An action that carries an index per job | Needs a protocol version |
| Order the 64 KiB chunks by their longest job | Useless: nearly every chunk of 500 heavy-tailed jobs has a long one |
| Send the longest jobs one per transaction, then the ranges between them | Chosen. It works on every chain |

A job of at most `steps_per_block` never goes first for its length: 400,000 jobs without compute took 25,000 transactions instead of 600.
With one job in 32, a batch of 40,000 takes about 2,500 transactions instead of 80, and 6% more bytes.
They are sent and confirmed in groups. The cost is that cancelling an interrupted batch fills more gaps
with placeholders.

## Pace

Four validators without workers on a busy machine; one run each.

| Client | Leaders take, per block | 40,000 jobs | Observation |
|---|--:|--:|---|
| 24 chunks at once | 1,000 | 11.5 s | Most of the longest jobs arrived ten blocks late, because admission shares its time among requests. Checking the backlog again took 15-30 ms per block |
| The same, at one job per 150 µs | 1,875 | 7.8 s | The longest jobs are in the first two blocks |

400,000 jobs took 101 s with the first row's settings, and a validator 359 MiB.

Without a budget or pacing, 0.1.0 submits faster on an idle machine: 6.2-8.4 s against 8.8-9.2 s with 400
workers. It [stalls the chain](block-execution.md#a-real-network) for over a second meanwhile.

A lane's fee rises in each block that has over 128 KiB of it and a clear bit (B3). The second run paid
835 EUR in fees and the first 68 EUR. Its blocks were larger, and it began in the 6 s after the validators'
start, when every bit is clear. `batch submit` checks the balance only against the minimum fee.

## Checks and idle time

Block logs of a 40,000-job submission showed the mempool's upkeep at a third of a validator's time per block. Each
`AddJobs` changes the batch's row, so the pending ones were checked again after every block, only to be included in the
next. And the `general` lane stopped at 60% of the interval while the other lanes were nearly empty.

Four validators, 8 executors and 2 watchers per network; the three versions side by side, three times, in the `dev`
profile with a load average of 98 to 158 on 32 cores.

| Version | Blocks | Mempool time at a validator, s | Submission, s |
|---|--:|---|---|
| Before | 22 | 3.3, 5.2, 2.6 | 15.9, 19.9, 15.1 |
| `general` transactions wait 8 blocks for their check | 22 | 0.5, 1.2, 0.6 | 15.0, 18.6, 15.5 |
| Also the idle lanes' time, one job per 90 µs and 40 pending chunks | 14 | 0.7, 0.9, 0.9 | 13.2, 17.7, 14.6 |

Fourteen blocks are 3.5 s if validators keep up. Here they did not: executing and hashing the jobs' 6 rows each took 8 s
of wall time. So the rest depends on the cost of a job, and the gain on an idle network is not measured.

The first job reaches a block about 2 s after the command starts: 0.7 s to read and sample the file, and two serial
receipts, for the program and for the batch. Overlapping those two would save one on a program's first night only, and
would escrow the batch before its program is known to be valid. Not built.
