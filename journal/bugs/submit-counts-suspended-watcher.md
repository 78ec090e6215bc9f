# A submission counted a crashed watcher

**Found by** the reviewer of the code, a model.

**Symptom.** The verifier's only watcher was suspended, and `batch submit` projected a finish in 6 s.

**Cause.** The client's count of cores ignored suspensions, unlike the scheduler.

**Fix.** Suspended workers count in neither pool. A running watcher registers again within a few blocks, so the submission reads again
for 32 blocks before it refuses.

**Cost.** That wait. A watcher that crashed while idle is not suspended yet, and still counts.

**Test.** `verifiers::a_suspended_watcher_counts_only_if_it_registers_again` in the client.
