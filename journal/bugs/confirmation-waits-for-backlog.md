# An honest job waited behind its owner's backlog, and settled unverified (open for a watcher of 0.4.0)

- **Found by:** A review of the scheduler, by a model.
- **Symptom:** A watcher's lease expired once while its account lacked the job's bond, which a confirmation does not need. The owner's 40 later jobs
  went first, and `verification_blocks` ended.
- **Cause:** `defer_unfunded_run` took every such job for an unfunded challenge.
- **Fix:** An undisputed, claimed job is not deferred for a watcher of machine version 3, whose
  [unfunded challenge uses no core](unfunded-challenge-blocks-other-owner.md).
- **Cost:** The job of an unfunded challenge is executed again after each expiry, at doubling intervals.
- **Open:** It is still deferred for a watcher of 0.4.0. The ledger cannot tell it from a challenge that would stop that watcher.
- **Tests:** `a_confirmation_after_an_expiry_does_not_wait_for_its_owners_backlog`.
  `an_old_watchers_confirmation_after_an_expiry_does_not_wait_for_its_owners_backlog` is expected to fail.
