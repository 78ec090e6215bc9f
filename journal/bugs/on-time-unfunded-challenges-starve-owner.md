# Unfunded challenges delayed their owner's other jobs

**Found by** the tester of scheduling, a model.

**Symptom.** With 14 lies that the verifier could not bond, 5 that it could became final at `verification_blocks` = 440. At the defaults that took an estimated 2,800 lies.

**Cause.** The ledger guessed which leases were pending challenges, and [only once they were late](pending-challenge-starves-its-owner.md).
Until then, another owner's backlog got every idle core. The guess also discounted slow honest jobs.

**Fix.** Under protocol version 5, the registration that adds a challenge's core lists its job (`RegisterWatcher`), and exactly those leases
leave the load. The owner's next job is then one that the verifier can bond (`FundedPriorities`). If a block's pass finds none, the usual job is leased.

**Failed attempt.** With the list alone, the test needed 82 blocks instead of 64: every unfunded lie was still executed first.

**Rejected.** Inferring the leases from the extra cores, which cannot tell whose they are. Always offering funded jobs first, which lets a
large honest job [wait for the whole backlog](confirmation-waits-for-backlog.md).

**Cost.** One action, one table, up to three reads per lease of a watcher, and a pass over up to 256 jobs per pending challenge. A listed job pays for 64 bytes.

**Tests.** `unfunded_challenges_delay_no_other_job_until_their_leases_are_late` and the three after it, and the worker's
`watcher_lists_each_pending_lease_until_a_registration_is_accepted`.
