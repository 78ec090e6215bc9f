# One challenge that a verifier cannot fund stops its other owners' jobs (open for a watcher of 0.4.0)

- **Found by:** The tester of the core, a model.
- **Symptom:** Another owner's honest jobs stay `claimed` beside an idle watcher. After `verification_blocks` they settle unverified.
- **Cause:** The unfunded job goes only behind its own owner's jobs. Once leased, it holds a slot until an expiry that doubles each time.
- **Failed attempt:** The job ranked behind every owner's jobs. A watcher whose claim was refused for lack of funds released the slot, and the ledger
  left it the job for `base_lease_blocks` + W. That was undone, because it made a lie final in three ways
  ([first-claims-starve-challenge](first-claims-starve-challenge.md), [expired-reserve-starves-challenge](expired-reserve-starves-challenge.md),
  [dead-watcher-keeps-released-lie](dead-watcher-keeps-released-lie.md)) and left an honest job unverified
  ([deferred-confirmation-starves](deferred-confirmation-starves.md)). A watcher with 8 released jobs per slot still kept the slot.
- **Rejected:** Freeing the slot of every late lease that lacks its bond. The ledger cannot tell it from a slow job, and would overload the watcher.
- **Fix:** The lease and its reserve stay. The watcher registers one more core and slot for each challenge that it is repeating. Its other claims
  could then lock funds that arrive later, so the reserve also lists a challenge that the account cannot fund yet (S8).
- **Cost:** A registration for each change of that count, which `account workers` shows as cores. The challenge may wait for bonds that were posted meanwhile.
  The block that admits it can lease one job too many.
- **Open:** A watcher of 0.4.0 registers no extra core.
- **Tests:** `watcher_registers_an_extra_core_while_its_challenge_is_pending`, `an_unfunded_challenge_blocks_no_job_of_another_owner`,
  `funds_that_arrive_during_a_late_lease_go_to_its_challenge`. `an_old_watchers_unfunded_challenge_blocks_no_job_of_another_owner` is expected to fail.
