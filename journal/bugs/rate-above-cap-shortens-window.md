# A declared rate above the cap removed the queue from every window

**Found by** a model that tested disputes.

**How it showed.** With `--rate 1e13`, the last of 40 jobs had a window of 20 blocks instead of 332, and 25 false payouts became final and verified.

**Cause.** C6 summed an owner's earlier jobs at their declared rate. The cap applied only to a job's own time.

**Fix.** Under protocol version 5 a job has a checking time, at the lower of the declared rate and the cap. `OutstandingWork`, the
earliest close and the client's plan use it. A job from before the activation keeps its deadline, and leaves the sum with the declared
time that it added.

**Cost.** A night without an approved cap now waits for the default cap. In virtual time, the attacked night of 20-minute jobs takes
3.32 times its compute floor instead of 1.26. With a cap it takes 1.11, as before. The simulated nights in `night.rs` declared 3.3 times
the default cap and met their targets only through this bug, so their genesis now approves that rate.

**Tests.** `a_rate_above_the_cap_does_not_shorten_the_queue`, which also shows the rule of version 4, and
`no_declared_rate_makes_a_watcher_at_the_cap_late`, which finds the old rule as a planted fault.
