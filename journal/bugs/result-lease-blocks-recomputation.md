# A restarted watcher deadlocked on a result that it had to store

- **Found by:** The tester of the core, a model.
- **Symptom:** A watcher with one thread was recomputing a result when the ledger leased it the same job (R8). It idled until the lease expired, and then again.
- **Cause:** Priority inversion, since leases pause recomputations. The lease took the core and waited for the trace's mutex, which the paused run held.
- **Fix:** The mutex has priority inheritance: its owner ignores a pause while an active run waits for it. That covers every pair of tasks on one job.
- **Rejected:** Cancelling the recomputation, which would discard up to a whole run.
- **Cost:** None.
- **Test:** `a_paused_run_continues_while_an_active_run_waits_for_its_trace`.
