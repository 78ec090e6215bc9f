# Aggregate limits and the statement of a policy

## Problem

A job's limit bounds one payout. A policy also has an annual limit, across events whose exports otherwise never read each other. And nobody could say
what one beneficiary had been paid without listing every night.

## The total of a policy

The log's sequence number already keeps two runs from using one history. What remains is to find a policy's earlier payments.
The figures are calculated for a year of 40,000 payments a night on 346,000 policies.

| Option | An export reads | Verdict |
|---|---|---|
| The policy's key in each run's list | All 14.6 million payments, 380 MB | Grows with every night, whichever policies it pays |
| A running total per policy, kept by the ledger | 40,000 rows | A half-sent run, a cancellation and each bank reply would have to change it inside block execution, and a late booking would have to undo that |
| A row per payment under the policy's key | The earlier payments of its own policies: 1.7 million rows at worst, and few if most nights pay 0.00 | Chosen |

Only the last was built. Its rows are written once, count only if their run is complete, and go to the archive. A row has the payment's position in its run,
so the reader sees from the bank replies' ranges whether it needs that run's list at all.

The limit is in each job, not in a table of policies. That needs no second upload, and a raised limit is simply the next night's.
An attempt without the columns inherits them from its key; otherwise a correction from a shorter file would lift the limit.

## The statement

| Option | Cost | Verdict |
|---|---|---|
| An index that the ledger writes for each job | One more row for each of 14.6 million jobs, on the path of every submission | Too much for a rare question |
| An index that each run writes | One more row per payment | Omits held, unverified and unexported jobs, and proves only what the exporter chose to index |
| Reading every job of the owner | Linear in the jobs since `--from-batch` | Chosen: it is complete, and its transcript is the proof |

## Wrong guesses

- The statement of a policy selected jobs by their own columns. It then missed a correction that inherits its policy, and reported 70 where 135 was owed.
- `period` was to be read whenever a file has it. A file's `period` may be a model's return period, which was refused as an unknown number
  and would have been dropped in silence. It is read only beside `aggregate_limit`.
