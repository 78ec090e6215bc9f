# What a job may wait for

## Problem

Five bugs had one cause: a timer measured something other than its own job's wait. The verification deadline ran while the verifier worked on other jobs,
so a lie became final beside it. A queue had one timer, which every urgent job restarted. Only late leases lent their cores, and never to their own owner.

## Method

`waiting_jobs/interference.rs` runs a night twice: alone, and with up to three of endless jobs, jobs that declare eight days, a stream of urgent jobs and a conviction.
The jobs are the night's owner's or another's, and the workers schedule as the daemon does. The payouts must be equal, and the delay within the documented bound.
It found four faults in the first versions of the rules.

## The verification deadline

| Option | Outcome |
|---|---|
| Refuse jobs that declare more than `verification_blocks` | Not built. Two jobs of half that time do the same |
| Wait for as long as a watcher runs | An owner's own idle verifier would lock executors' bonds for ever. The planted fault `PostponementNeverEnds` |
| Wait only for a watcher that is not suspended | Not built. A live watcher is suspended for a block whenever it returns a lease, and another owner can cause that |
| Postpone up to 4 days, and count that as a failed lease, which goes first | **Wrong guess.** Urgent jobs that overrun are failed jobs too, and have a higher priority. The lie was final after the 4 days |
| **Postpone up to 4 days, in a stage of its own that precedes all others (chosen)** | The job is checked within the verifier's current leases |

## Loans

Waiting makes no lie final, but the night still misses its cutoff. So a lease that is on time lends its core after an hour, like a [late one](late-leases.md).
Making it late instead would lease an honest job of 8 hours to four workers.

An owner's jobs must also pass its own endless one, without a batch that overruns as a whole pausing itself. The first rule was that a job may borrow once the lease is as
old as its own would be at its expiry. Each row adds to the one before.

| Rule | What the tests showed |
|---|---|
| Only that, with an exception for jobs whose deadline was postponed | A job without a claim has no deadline, and waited for ever. The exception now counts from the admission |
| Jobs with three failures get no loan from their own owner | 16 of 150 seeds exceeded the bound, 7 of them with a final lie. The worker returns its second late lease, that job is first in the queue again, and takes the next loan as a stranger |
| Each failure from the third halves the blocks in which a job may borrow | All seeds pass. But a backlog of jobs that took 8 times their declared time borrowed from itself, and was returned up to 21 times |
| A late lease that finishes restarts the age | That backlog never borrows. Another owner's share beside endless jobs fell to 41 to 44%, below the test's 45% |
| **Beside another owner: four times the age, one core, and no job with three failures (chosen)** | 45 to 98%, and 300 seeds pass |

A lower class for jobs that keep failing would be simpler than the halving. But queue entries are derived from a job's row, and version 7 must derive the same ones from the rows of version 6.

## Sharing among lending leases

A tester found two faults in these loans. A borrower that reached the lending age lost its core to the older leases. And the ledger spaces the loans of an only core by their declared time.
The simulations missed both, because their borrowers were short and declared their true time. Both fixes are in the worker (`lending.rs`), so the ledger's rules are unchanged.

| Option | Outcome |
|---|---|
| Rotate the owners every second | Not built. The pool cancels a third execution on a core, so three owners would lose all work since their last save |
| Interleave the owners, and rotate them once per lending age | Equal shares for 2 or 3 owners whose leases never change. An owner whose jobs borrow in one hour and lend in the next leaves the other nothing |
| The ledger charges a borrower's held time | Not built. That includes round trips and the wait behind prefetched leases, and a worker's row has no field to separate them |
| The worker halves all time between lending leases and borrowers | Not built. An honest borrower would take twice its declared time, and be late |
| The worker repays the time beyond 1.25 x the declared time | 45 to 50% beside jobs that declare nothing, but 18% beside jobs that take 1.625 times their declared time |

Each of those patches answered one workload. `a_long_job_gets_its_share_beside_any_jobs_of_other_owners` instead draws the other owners' declared times, run times, gaps and phases,
assumes nothing of the ledger, and includes the planner's returns and the pool's cancellations. The patched rules failed 215 of its 300 seeds, many with a share of 0. It showed three more faults:

- The planner returned a long job that had become late through lending, if another owner had an older lease. Each owner now keeps one lending lease per core.
- Two owners' leases with equal heights were ordered by arrival. A rank now contains its batch.
- The rotation followed the height and the number of owners, both of which another owner can exploit.

| Option | Outcome |
|---|---|
| Round robin, with new owners at the back | Not built. An owner that both borrows and lends gets three quarters of an only core |
| Order by the time that each owner has had, in whole hours | All 300 seeds pass, but two owners on three cores differ by 5% after six hours |
| **Order by that time once per hour, and count all borrowed time as debt (chosen)** | All seeds pass, with exactly equal shares. The declared time only bounds the debt at which a borrower is paused |

Two tests changed with the rules. Twenty borrowers in a row were never paused, which left the long job nothing; they now have gaps as long as themselves.
And the lease that the planner returns is now its owner's second. The ledger's simulations model those returns, but still order lending leases by age.

## Jobs that no executor takes

| Option | Outcome |
|---|---|
| Count from the job's earliest close alone | Not built. A night whose executors are 88 minutes behind `watch_cores` would be opened as a whole, and executed once |
| **One wait for each class and priority (chosen)** | A lease restarts only the wait of jobs that it was ahead of anyway |

The long wait now needs a busy executor with the funds. A search reads at most 256 executors that hold leases, and at first assumed that a further one has them.
Later searches now continue the read, and keep the largest funds per machine version. An index of executors by funds would cost a write for each bond that a lease locks.
A sybil with the funds still gets the 88 minutes.

An excluded key gets the jobs that have opened this way and have no verifier. Ending its exclusion instead would let any owner pardon a liar for all others.

## Remaining costs

- A long job that is paused for another owner can become late, and is then also leased to a second worker.
- On an only core, borrowers that take over half of it are paused, and can become late although their declared time is right.
- There an owner's own urgent jobs can use its whole half, so that its long job waits for as long as they and another owner's long job last.
- A verifier that is over four days behind still lets a job settle as unverified.
- A job without a claim waits for as long as its own owner's urgent jobs fill both pools.
- An excluded key's claim on a job without a verifier is unchecked, like any other on such a job.
