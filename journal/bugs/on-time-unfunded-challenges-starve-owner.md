# Unfunded challenges delay their owner's other jobs (open)

**Found by** the tester of scheduling, a model.

**Symptom.** With 14 lies that the verifier could not bond, 5 that it could became final at `verification_blocks` = 440. At the defaults that takes an estimated 2,800 lies.

**Cause.** [Only a late lease](pending-challenge-starves-its-owner.md) leaves its owner's load. Until then, another owner's backlog gets every idle core.

**Untried.** Discounting the lease from the registration that adds its core, or offering an owner's fundable jobs first.

**Test.** `unfunded_challenges_delay_no_other_job_until_their_leases_are_late` is expected to fail.
