# A backlog starves the owners with higher keys

- **Finder:** the tester of bonds and leases, a model.
- **Symptom:** A funded verifier with one watcher core served two owners. During the backlog of the one with the lower account key,
  the other's only job, a lie, became final unchallenged. Executors with fewer cores than waiting owners starved them likewise.
- **Cause:** Shares were ordered by load and then by key. Whenever the core was idle, both loads were 0.
- **Fix:** From protocol version 5, equal loads are ordered by `ShareWaitStarts`: the share's latest lease, or else the first visit
  of its queue. An owner that empties its queue therefore rejoins at the back.
- **Rejected:** A hash of the height and the key needs no state, but bounds no wait, and an owner can predict it.
- **Cost:** One row per waiting share, written in each block that leases one of its jobs.
- **Test:** `owners_with_backlogs_get_equal_lease_counts_in_both_pools`, and the others in `waiting_jobs/equal_loads.rs`.
