# Leases without fines

## Problem

An expired lease cost its executor a penalty. The ledger cannot tell a hoarder from a preempted machine or from a job that overruns, so the
penalty had collected witnesses, grace periods, held amounts and liens, and three known issues still fined honest workers. It deterred little:
beside a verifier, hoarding cost 0.02. Owners shared workers by declared time, so one that declared a 40th left the other 14 to 21%. The
scheduler had 2,376 lines.

The rules that replace this are S1 to S7 and L1 to L3 in [protocol.md](../docs/reference/protocol.md).

## What replaces the fine

Accounts are free, so an allowance stops only a hoarder that keeps its account. Each option was judged by what it does to an honest pool.

| Option | Verdict |
|---|---|
| One allowance per account | Not built. An owner with a false declared time makes every executor late, which would stop all owners' jobs. An owner's own executors would also earn trust for nothing |
| A halving per late lease | Not built. One preempted machine has 64 late leases, which would take an account of 10,000 cores to one lease |
| **Per owner and account, once per round of leases; each claim undoes one (chosen)** | A pure hoarder with 16 slots gets 16, 8, 4, 2 and 1 leases, after backoffs that double |
| A failed job waits for a trusted account | Not built. If the only account has lost its trust to a preemption, the last jobs wait 26 minutes beside its idle cores |
| **A trusted account may run a failed job beside an untrusted one (chosen)** | No timer, and no idle honest core |

200 jobs of 20 minutes on 10 executors, without a verifier, in multiples of a job's time:

| Attacker with 1,024 slots | Time |
|---|--:|
| One account hoards all it gets | 20.0 |
| It returns everything just before the honest cores are free, and leases it to a fresh account | 20.6 |
| The same, without the second lease for a trusted account | 160 jobs after 29.5 |

Removing the fine removed more than its code:

- A late executor had to answer, so its lease outlived another party's claim. Now the first claim ends all executors' leases. Any executor whose
  challenge introduces a trace can earn the fee, which also fixed `superseded-executor-gets-no-fee`.
- Four late leases blocked a job until one expired, and expiries double. Without a fine, hoarders could have blocked it for days. A fifth lease now
  replaces the newest late one.
- A suspension was how the ledger asked whether a late worker was running. A registration is now free, so the worker renews it just before a lease
  is late. With eleven workers per core, suspensions fell from 209 to 0.
- Leasing a failed job again is free work for validators. A fee per late lease would be a small fine, and a watcher with no balance could not pay it.
  So those leases have a budget per block.
- Only the first job decides whether a release or return is valid, so a refusal reads one row.

## Sharing by measured time

A count over the whole pool lets one lying worker raise an owner's load on all others. So each worker's row keeps each owner's *lead*, as in
start-time fair queueing. A lease adds its declared time, and the worker's next registration corrects that. The `Claim` transaction could not carry
the time, because its encoding is fixed. A worker reports only while owners compete for it.

The honest owner's share of one worker's cores, with idle time counted against it. Each cell is the range over both roles and 1 and 4 cores.

| The other owner declares | Without reports | With |
|---|--:|--:|
| The truth | | 49 to 50% |
| A 40th, for equal jobs | 26 to 42% | 54 to 56% |
| A 1,000th, for jobs 25 times as long | | 47 to 49% |

Wrong guesses:

- **Leads alone are enough.** They are fair over time, but every one-core worker decides alike, so an owner of long jobs took all of them at once:
  beside endless jobs, 20 of 40 honest ones were done. An owner with more leases in the pool now waits one lease's time longer. A lying worker can
  cause that wait, but no lasting loss.
- **Only executions need a correction.** Honest jobs that were returned unstarted stayed charged, and the last row fell to 34%.
- **Only a failed executor must stop prefetching.** With four cores, a watcher gave 41%.

## The matching

The old scheduler visited a share when an event concerned it, and searched for a worker per job. The new one polls up to 512 shares per tier, and
lets each ready worker choose. That removed the event queues and the cache of passed workers. Timers are one bit per job, whatever its leases.

| Virtual night, over its floor | Before | After |
|---|--:|--:|
| Calm | 1.030 | 1.030 |
| Attacked | 1.090 | 1.072 |
| Attacked, with extensions | 1.206 | 1.187 |
| Shared cores; four times the jobs; one worker per core | 1.069; 1.015; 1.161 | 1.069; 1.015; 1.156 |
| Shared cores, attacked | 1.079 | 1.074 |
| Half the cores | 1.021 | 1.028 |

My first version charged the jobs that a worker passes over to its group's budget. One executor without funds then used that up, and the others got
leases only in every fourth block. Each queue now bounds its own reads.

## Costs

- The scheduler has about 1,290 lines. The target of 1,075 is missed: allowances, trust and leads are new.
- Without the predicted state, a job writes `JobStates` 6.4 times instead of under 3. [job-cost.md](job-cost.md) measured the predictor at 9% of a
  job's time. The new time was not measured.
- In the attacked night two parties execute 88.7% of the jobs instead of 90.0%.
- If a verifier is late too, two hoarders hold a job for both late leases, and not for a quarter of the verifier's time.
- A cheap job behind 256 that only a busy executor can fund waits until those are moved back. The old search resumed behind them.
- A lease still has a `Tasks` row of its own. `derive_job_rows` alone writes them, and queues, timers, releases and returns hold many jobs each.
