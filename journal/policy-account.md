# One account for each policy

## Problem

Fourteen wrong answers about aggregate limits had one cause. A key had a balance, but a policy had only a sum of index rows, which one place compared with one row's limit.

- "The limit" had three definitions. The export took the newest batch that had paid, the statement the newest row, and the approver the run's own row.
- Nothing compared the sum with a limit after a run, so a late booking or a corrected limit left no debt.
- The statement planned only a part of the jobs that use the limit.
- The sum trusted rows that the ledger does not check.

The [payment model](payment-model.md) had copied the first two: it asked for "some limit from the newest payer on", and had no debt above a limit.
With the rules below, it found them in the unfixed code in 51 violations on seeds 0 to 1,499: 19 of a hidden raise, 8 of a false one, 21 of a statement's limit, and 3 of a late booking.

## Choice

| Question | Its only answer | Users |
|---|---|---|
| Which payments use the limit? | `read_policy_jobs`: the index, compared with runs and jobs | Planning, approvals, statements, debts |
| What may a run pay? | `plan_payments`, over all jobs of the policy | Export, list, statement |
| What is the current limit? | `LimitSettings` | Exit status, statement, debts |
| Which payers share it? | `SharingPayers`, over any batch and confirmation | Current limit, debts |
| What was sent beyond it? | `compute_limit_excesses` | List, `recoverable`, statement, evidence |

[The guide](../docs/guides/policies.md#the-current-limit) has the rules. The figures below are calculated for a year of 40,000 jobs a night, and not timed.

| Decision | Rejected alternative |
|---|---|
| A late booking owes the excess | The newest payment, as within a key. Its batch cannot know of the booking, so every list and bundle would read the totals of all its policies, up to 34 MB. Its beneficiary was also paid rightly |
| Only a late booking or a correction makes a payment be measured again | Measuring all against the current limit makes debts of a year's payments when a night lowers it |
| The excess is net of each key's own debts | A repeated and then booked payment would be listed twice |
| Limits are read from the later batches, newest first | A ledger index costs a row for each of 14.6 million jobs. A nightly export has no later batch. An old one reads about nine nights for a policy that still has jobs, and all later ones for an ended period |
| Sharing payers are searched for in the batches, and only while one could change the answer | A key in the index would need a run, which an unexported batch and one of 0.6.0 lack. The question about a shared limit does not search: it would delay each true collision by a read of the whole history, and a needless question moves no money |
| Only an export and a statement read them, unless there is an excess | In every history, each bundle with a cut job would hold those batches |
| Index rows are checked only when a total cuts a job | Those jobs were read already. An approver would have to read the whole index, 290 MB, to find a run's other rows |
| A payment that has inherited its policy is checked against every batch that a declaration has ever connected | Today's event would drop a right payment after a `payment declare`, and overpay the policy |
| The statement keeps a short hash of each job, and reads the few that it needs again | A second pass doubles its time and its bundle |

## What the search for sharing payers costs a nightly export

The distinct queries of the newest night's export, on mock validators, with one run in each earlier night. Cross-checks vary the counts of a cut job, so those are the range of three runs.

| Payers of one policy id | Limit | Earlier nights | Before f2484c8b | After |
|---|---|--:|--:|--:|
| One, or two unrelated ones | Has room | 4 and 40 | 16 | 16 |
| One, or two in each batch | Cuts a job | 4 | 25 to 27 | 24 to 27 |
| The same | Cuts a job | 40 | 29 to 30 | 29 to 30 |

No export scanned the jobs of an earlier batch, which `an_export_with_policies_scans_the_jobs_of_no_earlier_batch` checks. In both versions the queries grow longer with the period's paying batches:
from 235 to 295 ranges if the limit has room. A search of all batches needs two unrelated payers with one id and an exhausted limit, and also a late booking, a lowered limit,
or a newer batch in which the other payer has another limit. That case is not measured, and stays: skipping the search would hide a debt or a raised limit.

## Wrong guesses

- A correction that repeats a limit seemed to set it. Correcting another job from the old file would then hide a raise. It sets one only if it changes its own job's limit.
- The first version also counted a change of the policy. It saw only the rows of the policies in question, so the answer depended on the question. The model found that in 4 of 1,500 seeds.

## Limits

- A bundle of 0.6.0 lacks these reads. It shows the newest row's limit, and no excess.
- Two payers with one policy id still have one total, so the export asks.
