# Scheduling and windows of version 4

## Problem

Under version 3, leases and windows followed one rate for all programs, which was a tenth of the engine's. A 20-minute job had a
lease and a window of 4.6 hours. One queue served all owners, so 2,000 endless jobs stopped 4,000 honest ones for a day. Five dead
watchers held a job for over 421 s, and a program 45 times slower than the rate got its executors fined.

The rules that replace this are S1 to S7 and C6 in [protocol.md](../docs/reference/protocol.md). Version 3 stays in one module, pinned by 109
recorded chains.

## Holes in the first design

| Rule as designed | Fault | Rule now |
|---|---|---|
| A window closes no earlier than the outstanding work, the job's own included, over `watch_cores` | The last job of a burst starts when the work ahead is done, and then runs on one core. Its window closed before an independent watcher finished it (`a_burst_of_leases_does_not_outrun_an_independent_watcher`) | The work ahead over the cores, plus the job's own run: Graham's bound for list scheduling |
| The capped run counts from the first lease | Counting the executors' lease alone delays the window of a job that a verifier started first | From the first lease in any pool, and from admission |
| Prefetch grows with final claims | A final claim comes a window later, and says nothing about the worker's speed | It grows when a lease ends promptly, and shrinks otherwise |
| A lease needs the funds for its bond | One balance would cover every slot | The lease locks the bond |
| Declining is free within `base_window_blocks` | Hoarders can pass a job along for nothing | Only for the job's first lease |
| Each lease that ends unclaimed costs | An honest overrun that loses the race to a second worker would pay (P8) | Declining is free once another party has claimed |

The free decline leaves an attack: two hoarders delay a verified 20-minute job by 31 minutes for 0.02. Fining them would fine honest
overruns too. The [independent check](independent-check.md) found three more stalls and a fine, which are fixed.

## What each rule gains

The virtual night drives the real ledger with simulated workers. Each row switches off one rule. Figures are multiples of the
floor, at a twentieth of full size; the three real-length nights give the same ratios at full size.

| Rule | Night | Without | With |
|---|---|--:|--:|
| Declared rates | Calm | 3.32 | 1.03 |
| | At 10^7 steps/s: honest fines | 9,368.00 | 0 |
| An approved cap | Attacked | 1.26 | 1.11 |
| The window overlaps the execution | Calm; attacked | 1.08; 1.16 | 1.03; 1.11 |
| It counts from the first lease in any pool | Attacked, no cap | 1.33 | 1.26 |
| The earliest close from the owner's outstanding work | Any; it is a safety rule, and costs nothing while blocks are on time | 1.03 | 1.03 |
| G follows the segment | Attacked; the same without a cap | 1.21; 1.87 | 1.11; 1.33 |
| A second lease for a late job | Attacked | 1.16 | 1.11 |
| | Half the executors hoard | 1.72, with 15% of jobs executed once | 2.03, with none |
| Longest first | Jobs of 2 minutes to 3 hours | 1.19 | 1.00 |
| Adaptive prefetch | Four times the jobs, on shared cores | 1.80 | 1.02 |
| | Half the cores: fines | 31.00 | 0 |
| | One worker per core | 1.13 | 1.16 |
| Probing idle watchers | Blocks until the live one of 51 watchers has the job | Over 5,000 | 17 |
| The verifier claims first after two late leases | Any of these nights | Equal | Equal |

The last rule stays because it bounds the delay that sybil hoarders can cause (`scheduler.rs`). The rows on G, the first lease and
prefetch were measured as each was added. [Watermarks](watermarks.md) have their own entry. Switching off the owners' shares told us
nothing: ties then went by account, which favoured the honest owner. The table below compares them with 0.3.0.

A prefetch of ten times the lease's gap let early workers take the tail of a night on few cores: 1,821 blocks against a floor of 1,385.
Four times gives 1,554.

On real processes, with four validators on one 8-core machine, single runs:

| Rule | Case | Release 0.3.0 | Now |
|---|---|--:|--:|
| Workers that have answered are preferred; a late job gets a second lease | A job beside five dead watchers | Over 421 s | 13 s |
| Declared rates | Fines for a program that is 49 times slower than the engine | 5.00 | 0 |
| Owners share workers | Another owner's tiny batch beside that program | 294 s | 41 s |
| The same | A small batch beside a stream, over its time alone | 11 | 2.2 |

## Order within a share

Longest first is the best order for the makespan. On the reference cluster it put most claims and results into the night's last
seconds, where the ledger and the links were the limit. We tried keeping jobs of up to 1.5 s in the file's order (b93b345).
[The night](night-at-scale.md#version-4) measured it only together with two other changes, which took suspensions from 286 to 153.

| Suspensions in the virtual night, with no fine in either | Longest first | The file's order |
|---|--:|--:|
| Six workers per core | 0 | 4; 58 at full size |
| The same with four times the jobs | 0 | 27 |
| Eleven workers per core | 184 | 0 |

The first two rows fail the test's limit of none. We first loosened the limit, then restored it and removed the rule, which has no
measured gain of its own. The cluster's later runs all had the rule, so they must be repeated.

## Left

- C6 counts blocks. When blocks are slow, a window that would have closed during the work closes after it.
- A batch's declared time comes from a short sample. An overestimate delays every window by the same proportion: jobs of 18
  minutes were declared for 24.
- The attacks on the skip budget, and on the shares, are in [cheapest-stalls.md](cheapest-stalls.md).
