# Slow jobs make a watcher pay for the jobs behind them

**Found by** a model that read the watcher's queue.

**Symptom.** While slow jobs hold a watcher's cores, it pays extensions for each claimed job behind them. Once its funds are spent,
a lie becomes final.

**Cause.** It executes in order of admission, and an execution kept its core until it ended.

**First attempt, since removed.** An unclaimed job that has exceeded its checking time pauses for a claimed job whose window assumes that it has started.
It resumes when that job ends or when it is claimed itself. Jobs that keep their checking time run as before.
A claimed job pauses too, for a job whose checking time is below its own overrun. The two alternate, and its time slices double.

**Cost.** One more paused job in memory per thread. A paused job has more work left when its claim arrives, and a claimed one needs
more extensions.

**Rejected, not implemented.** Cancelling a job at its checking time, and running it again later. An honest batch with a slightly low
estimate would run twice, and its first jobs would need every extension.

**Why that failed.** Each claimed slow job costs its own extensions. Jobs behind it still pay if they are long, or if each core has two slow jobs.
A job whose [download](downloads-delay-watcher.md) exceeds its checking time is slow too.

No order of execution stops the drain: the owner can execute one slow job, and claim its trace for any number of copies. The watcher
cannot tell them from lies before it has executed each.

No price stops it without evidence of a job's duration. An honest watcher of slow jobs and a stranger who extends fast ones send the same transactions at the same
heights, and the ledger sees steps but no time. If these extensions are free or refunded, the stranger gets every job of a night replayed
for nothing, against P6. If the owner pays, the stranger drains the owner.

**Also rejected, not implemented.**
- A refund from the owner if the replay after the 16th extension is slow. The owner would choose a job that needs 15, which cost 88% as much.
- One payment that extends an owner's whole queue. A stranger would delay a night for the price of one job, and its 16th extension would have to replay every job.

**Untried.** A deterministic cost model, with weighted steps, in a new machine version.

**Fix.** [Each job spends only its own reserve](../watcher-reserves.md), so slow jobs can no longer let a lie through on a covered job, and any other
job is named at its admission. They still cost their own extensions: the expected failure that demanded otherwise asked for what is shown impossible above.

**Tests.** `slow_jobs_spend_only_their_own_reserves_and_the_others_are_named_at_once`, and the worker's `slow_jobs` module.
