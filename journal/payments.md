# Exactly-once payment export

## Problem

A payout that is in two files is paid twice, and one that is in none is never paid. Exports crash, two
machines export at once, jobs become final during an export, and an operator may hold a payment at the
same moment.

## Options

| Option | Ledger writes for 40,000 jobs | Verdict |
|---|---|---|
| A local record of exported jobs | None | Fails with a second machine or a lost disk |
| Mark each job with its run | 40,000 rows from 160 KB of indexes, more than a transaction holds | Runs can be half recorded, and two exporters can interleave. Needs open, seal and repair steps |
| A bitmap per run | 5 KB; 125 KB at the batch limit | Atomic, but checking it against holds reads every job in one transaction, and the loser of a race must plan again |
| A range of heights per run | Two rows | Chosen |

Only the last was built. The others were rejected on the arithmetic above.

A run covers the jobs whose payable height is at least that of the previous run's block and below its own.
The exclusive upper end matters: settlements apply after a block's transactions, and a release may follow the
run in the same block. With an inclusive end, the random-history test fails. It also fails when the ledger
lets a covered job be held or released.

The cost is that the exporter does not choose the set. A job can become final between the local check of bank
details and the run's block. If its beneficiary has no row, the run is recorded without a file, and the command
asks to be repeated with the same id.

## A hole in the first design

Transactions have no nonces, so a release whose sender gave up can land up to 600 blocks later, after a new
hold, and lift it. A release now names the height that its sender had seen, and cannot lift a later hold.

Lifting a hold and approving an unverified result are separate decisions. If they were one, releasing a job
just before it settled unverified would approve it by accident.

## Timings

Seconds, release build, on a shared machine with a load average near 250. The large batch had 32,159 payments.

| Command | 40 jobs | 40,000 jobs |
|---|---|---|
| `payment export`, new run (one run) | 0.51 | 1.73 |
| `payment export`, repeated, CSV | 0.04-0.05 | 0.66-0.67 |
| `payment export`, repeated, pain.001 with 10,000 accounts | 0.04-0.05 | 0.63-0.79 (12.6 MB) |
| `payment list` | 0.03-0.04 | 0.59-0.64 |
| `payment hold` | 0.41-0.86 | 0.49-0.63 |

A new run then read the batch twice, so that missing bank details were found before anything was recorded.

## From the last payout to the file

With 100 validators 100 ms apart, the export of 40,000 jobs took 4.0 s: 1.0 s until a block had the run, 1.0 s for the four further blocks of
its [check](duplicate-payments.md), and 2.0 s to certify that, download the jobs and write the file.

| Change | Gain, by arithmetic |
|---|---|
| The jobs are downloaded while the run is recorded, or taken from the preview. An ended job never changes; if any had not ended, all are read again | The download: 12 MB and three round trips |
| The check visits 24,576 jobs a block instead of 8,192 | Three blocks |
| `batch wait` counts the outcomes from concurrent pages | One round trip |

Together they shortened it to 1.1 s in a night without results and 1.9 s in one with them, one run each. That build also sent the
client's requests to a near validator.

Computing the duplicates in the client, without waiting for the check, was rejected: it would be a second implementation of the rule
that prevents a double payment. A check in one block was too: with a long history each lookup reads a cold page, at 20 to 40 µs.

## Found by following the manual

| Fault | Fix |
|---|---|
| The loser of a race for one run id also reported `is_repeat: false`, so two machines that send only new runs would both pay | Only the sender of the transaction that recorded the run reports false |
| `--output` could replace the `--bank-details` file, the only copy of data that is not on the ledger | Refused before any effect |
| An empty run in pain.001 asked for a retry that could never succeed | Its own error |
| `release` without `--unverified` reported success for a job that no run would cover | A warning and `unverified_count` |
| `hold` looked up one job per request: 2.1 s for 1,000 jobs, and unfinished after 60 s for 40,000 | 256 per request: 2.5 s for 40,000. One run each, on a busy machine |
