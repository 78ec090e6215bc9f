# A verifier never stored the withheld result of a job that overran

- **Found by:** The tester of the core, a model.
- **Symptom:** Each lease after finality (R8) expired before the job ended, so the watcher executed it for the whole retention.
- **Cause:** A settled job's lease doubled only once. That limit predates late leases, by which a dead watcher's job passes to another before the expiry.
- **Fix:** In protocol version 5 it doubles like any other (S3).
- **Cost:** If four watchers die with such a job, a fifth waits longer for the first expiry (S4).
- **Test:** `the_lease_of_a_running_watcher_doubles_until_it_can_compute_the_result`.
