# Priorities

## Problem

An owner wants 1,000 hardship payouts before its 240,000 others. Ordering the queue is not enough: a window closes only after the owner's earlier
jobs could have been checked on `watch_cores` cores (C6). On 12,000 cores that is 400 minutes after the admission, whenever the job has run.

## Options

| The window of an urgent job counts | The 1,000th urgent job closes after | Cores that a watcher needs | Verdict |
|---|--:|--:|---|
| The whole queue | 420 minutes | 1 x `watch_cores` | Rejected: no payout is sooner |
| Only jobs of at least its priority | 22 minutes | Up to 10 x | Rejected: each level overtakes windows that are already fixed (P7) |
| The same, and it delays the earlier windows | 22 minutes | 1 x | Rejected: an owner could postpone a payout for ever (P2) |
| **All urgent jobs, on an eighth of the cores (chosen)** | 33 minutes | Up to 9/8 x | It never closes later than an ordinary job would |

The figures are by calculation, for jobs of 20 minutes. Ten levels order the queue. They share a byte with the queue's class, so no row grows.

The priority is a field of the job and not of the batch. `--priority` only fills the column's empty cells.
