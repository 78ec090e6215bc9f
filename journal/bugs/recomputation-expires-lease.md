# Recomputing a result let a new lease expire

**Found by** the tester of workers, a model.

**Symptom.** A restarted executor was fined for a short job.

**Cause.** The ledger counted the core as idle, but a lease could not preempt the recomputation.

**Fix.** A recomputation ranks behind every lease, and pauses for it.

**Cost.** A busy worker uploads such a result later.

**Test.** `a_lease_preempts_the_recomputation_of_a_result`.
