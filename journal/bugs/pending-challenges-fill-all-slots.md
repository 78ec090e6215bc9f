# 1,024 pending challenges stop a watcher for every other owner (open)

- **Found by:** The tester of watchers' registrations, a model.
- **Symptom:** Beside 1,100 lies that the verifier could not bond, another owner's 5 jobs waited for the 400 observed blocks at an idle watcher.
  Beside 950 they were verified.
- **Cause:** The fix of [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md) adds a slot for each pending challenge,
  but only up to `MAX_SLOT_COUNT`.
- **Failed attempt:** In the scheduler's simulation, the watcher released the slots of its newest pending challenges beyond 960. The other owner's 3 jobs
  were then confirmed. But a released lease never expires, so it never doubles: the surplus lies were leased, executed and released again at a constant rate.
  That cost the verifier about 0.35 per 100 blocks instead of 0.05, which extrapolates to 750 within `verification_blocks`. It had 418, and a watcher
  without funds cannot register. A watcher cannot see whether another owner waits, so the fix belongs in the scheduler.
- **Untried:** Letting a listed lease occupy no slot, or leasing no unfunded job to a watcher whose listed leases fill half of its slots.
- **Test:** `unfunded_challenges_at_the_slot_limit_block_no_job_of_another_owner` is expected to fail.
