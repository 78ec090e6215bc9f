# An honest executor was fined for the owner's estimate

**Found by** an earlier review by a model, and shown on real processes by the tester of known issues, a model.

**Symptom.** A job's first seconds were much faster than the rest, so its measured rate was too high. Its lease expired, and a running
executor paid 1.00 and started again. An endless job did the same on purpose: it cost its owner 0.36, and executors 8.00 in the first hour.

**Cause.** An expiry was charged at once, when nothing on the ledger tells an overrun from hoarding.

**Fix.** Rule S9. The penalty waits for the job's claim, and is burned only if another worker has executed the job on time. The expiry
no longer suspends a live executor, so one that gets the job again keeps its progress.

**Rejected.**

- Sizing the expiry by the step limit at the chain's default rate. The slow phase is far below that rate too.
- Refunding only the executor that later claims. Another one gets the doubled lease and finishes, so the first stays fined.
- Holding every penalty. An owner could have them all burned by its own watcher's claim.
- Charging the owner. Hoarders could then drain it.
- Refunding the held penalty of every job with a verifier. The owner's own watcher then got nobody fined, but a proven hoarder paid nothing
  either (`a_held_penalty_is_burned_only_if_another_worker_executes_the_job_on_time`). An owner evades any rule about its own account with a second one.

**Cost.** Hoarders that lose a lease pay one penalty per job and day instead of one per lease. A job whose watcher releases its slot
stores 6 more bytes. The first version also [made a long stall cheap](held-penalties-cheapen-stall.md).

**Still open** (`endless-jobs-fine-executors`). Only a worker can witness a job's time, and the owner can be that worker. So it can get one
penalty burned per job. After a day, or an hour without a verifier, each expiry is charged again, because hoarding would otherwise be free
without bound (P6). Holding those penalties until a claim does not help: an abort would have to refund honest executors and hoarders alike.

**Tests**, in the ledger's `scheduling_attacks`: `a_running_executor_pays_no_penalty_for_the_owners_estimate`,
`an_endless_job_costs_running_executors_no_penalty`, `a_held_penalty_is_burned_only_if_another_worker_executes_the_job_on_time` and
`a_running_executor_keeps_its_task_when_it_is_leased_its_expired_job_again`.
`an_owner_that_confirms_its_own_declared_time_pays_more_than_the_executors` is expected to fail.
