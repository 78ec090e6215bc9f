# Two idle executors of one account stopped an owner's queue

**Found by** the tester of workers, a model.

**Symptom.** An account with two executors and a balance just below the first job's bond got no lease, for that job or any later one.

**Cause.** The scheduler subtracted only one worker's deposit from the bonded funds, so it took the other's for a bond that would return.
It then waited for that, and ended the owner's turn at the first job that had to wait. Four other bugs share the second half:
[unserved-job-blocks-others](unserved-job-blocks-others.md), [funded-executor-never-leased](funded-executor-never-leased.md),
[busy-sybil-stops-queue](busy-sybil-stops-queue.md) and [machine-2-batch-blocks-old-watchers](machine-2-batch-blocks-old-watchers.md).

**Fix.** Protocol version 5 keeps each account's sum of deposits, and has one rule for both pools (S5): a job that cannot be leased now
is passed over, and a timer retries it. A turn ends only when no worker is ready, or after 256 passes. The first 64 are at the front and
the others continue from a stored position, so any number of waiting jobs hide a later one for a bounded time. The workers that one job
has passed stay in memory for the next, so the index is read once per owner and block.

**Rejected.**

- Restarting the workers' cursor for each smaller bond or batch. With 2,000 idle executors, nine restarts use up the block's budget of
  skipped workers, which suspends honest ones.
- A queue ordered by bond. It would give up "longest first" for every night in order to serve the rare one with scarce funds.
- Skipping the walk if no balance reaches `min_bond`. Jobs from before a raise of that parameter have smaller bonds.

**A wrong guess.** The random test first reported a waiting job at seed 218. It sampled after the workers had answered, so a watcher
that alternated between earlier jobs looked idle. It now samples at the end of the block, with a tighter bound.

**Cost.** Four new tables. While an idle executor lacks funds, a block loads up to 256 queued jobs of each owner. A lease makes two
more reads. Smaller bonds overtake a larger one until funds suffice for it. With 2,000 idle executors without funds, the tests' cost model
gives such a block 16 ms for any length of the queue. The ledger's `throughput` night at scale 5 executes in 1.06 and 1.09 s under
version 5 with all its rules, and in 0.95 and 1.01 s under version 4 (two runs each, development profile, busy machine).

**Version 4.** Its matching now shares the cursors. 300 seeds of the random test gave the same states under it as on release 0.4.0's code.

**Tests.** `waiting_jobs::the_deposits_of_an_accounts_other_executors_do_not_count_as_funds`,
`more_waiting_jobs_than_one_block_passes_over_hide_no_later_job`, and the random
`no_job_waits_beside_a_fit_funded_idle_worker_and_every_job_is_verified`. The first and the last also run under version 4, where they
must show the stall.
