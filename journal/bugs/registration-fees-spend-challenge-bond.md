# A watcher's registrations spend the bond of its challenges

- **Finder:** the tester of bonds and leases, a model. It is a regression of the fix of [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md).
- **Symptom:** While 60 challenges waited for a returning bond, a watcher with 1,024 slots registered 89 times. That emptied its account, and all 60 lies became final.
- **Cause:** It registers for each change of its pending challenges and after each late lease, and every registration paid for all slots again.
- **Fix:** That fee pays for leases that become late. From protocol version 5, a registered watcher therefore pays only for added slots,
  and for the leases that have become late since its last registration (`LateLeaseCounts`).
- **Cost:** One row per watcher between a late lease and its next registration. A registration still pays for its size, as any transaction does.
- **Tests:** `registrations_during_pending_challenges_cost_less_than_the_first_one`, `a_watchers_registration_pays_for_added_slots_and_late_leases`.
