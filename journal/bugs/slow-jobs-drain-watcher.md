# Slow jobs make a watcher pay for the jobs behind them (open)

**Found by** a model that read the watcher's queue.

**Symptom.** While slow jobs hold a watcher's cores, it pays extensions for each claimed job behind them. Once its funds are spent,
a lie becomes final.

**Cause.** It executes in order of admission, and an execution kept its core until it ended.

**Partial fix.** An unclaimed job that has exceeded its checking time pauses for a claimed job whose window assumes that it has started.
It resumes when that job ends or when it is claimed itself. Jobs that keep their checking time run as before.

**Cost.** One more paused job in memory per thread. A paused job has more work left when its claim arrives.

**Rejected, not implemented.** Cancelling a job at its checking time, and running it again later. An honest batch with a slightly low
estimate would run twice, and its first jobs would need every extension.

**Open.** A claimed slow job keeps its core. Unclaimed jobs also wait behind a slow one, and can then be claimed all at once.
No order of execution stops the drain: the owner can execute one slow job, and claim its trace for any number of copies. The watcher
cannot tell them from lies before it has executed each. A fix has to charge the owner for the extensions of a job that exceeds its
checking time, which the ledger cannot observe.

**Tests.** The worker's `slow_jobs` module. `a_claimed_slow_job_costs_no_extension_of_a_fast_one` is expected to fail.
