# Only one of a watcher's leases that expired together doubled

- **Found by:** The tester of the core, a model.
- **Symptom:** A watcher with 12 threads checked one of 12 slow jobs per expiry, and 7 lies became final as `unverified`.
- **Cause:** The first expiry suspended the watcher, so the others saw a dead worker. The check of its latest registration applied only to
  executors. It also ignored the doubling when it derived the height at which the lease became late.
- **Fix:** Protocol version 5 applies that check to every lease, with the doubling (S3).
- **Cost:** A dead worker's expiry can count as a live one's, if it was draining or another expiry has doubled the job's time meanwhile.
- **Test:** `all_leases_of_a_running_watcher_that_expire_in_one_block_double`.
