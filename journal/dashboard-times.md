# Certified times in the dashboard

## Problem

The ledger recorded heights only, so the dashboard computed a time as now minus blocks times the measured interval.
An outage makes no blocks. Everything before it therefore moved later: the chart showed settlements during the
outage, and a submission that moved past the cut-off became due a day later, which turned "cut-off missed" into "on time".

## Options

| Option | Verdict |
|---|---|
| The dashboard samples certified headers | A restart, or a dashboard opened in the morning, has no samples |
| It also saves them to a file | Still blind while it was not running, and two operators would see different verdicts |
| Validators serve old headers | They prune blocks long before a night ends |
| A time in `Batch` and `Settlement` | Changes two released encodings, and adds 8 bytes per job |
| A state row for every block | 345,600 rows a day on an idle chain, so it needs pruning |
| A state row for each block that writes a batch | Chosen, and the only one built |

Creating a batch and settling a job both write the batch's row, so exactly the heights that the dashboard needs get a
time. It is one append per block, never one per job. No rule reads the rows, so height is still the ledger's only clock.

A batch from before protocol version 4 has no such rows. It shows no cut-off rather than a guessed one.

The chart draws steps. With exact times but straight lines between them, it would still rise during an outage.

## A stopped watcher

The ledger learns of a crashed worker when its lease expires, and the verdict follows that. I considered calling a batch
blocked after a silence of many mean gaps between settlements. Long jobs settle in waves 20 minutes apart, so that
would raise a false alarm every night.
