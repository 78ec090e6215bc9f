# Slow jobs make a watcher pay for the jobs behind them (open)

**Found by** a model that read the watcher's queue.

**Symptom.** While unclaimed slow jobs hold a watcher's cores, it pays extensions for each claimed fast job behind them. Once its funds are spent,
a lie becomes final.

**Cause.** It executes in order of admission, and an execution keeps its core until it ends.

**Rejected, not implemented.** Executing claimed jobs first. The owner can execute one slow job, and claim its trace for any number of copies,
with the same effect. A fix has to charge the owner for the extensions of a job that exceeds its checking time, which the ledger cannot observe.

**Test.** `an_unclaimed_slow_job_costs_no_extension_of_a_fast_one`, expected to fail.
