# An unfunded challenge starves its owner's other jobs

- **Finder:** the tester of bonds and leases, a model. It is a regression of the fix of [confirmation-waits-for-backlog](confirmation-waits-for-backlog.md).
- **Symptom:** A verifier could not fund the challenges of 3 lies. During another owner's backlog, 17 of the first owner's 20 fundable lies became final.
- **Cause:** The challenge's late lease counted as a core of its owner, although it used none, so the other owner got every free core.
  After each expiry, the challenge also took its owner's next lease.
- **Fix:** Under protocol version 5, a share's load omits a watcher's late lease of a claimed job whose bond is missing (`UnfundedLoads`).
  Expired jobs without a bond alternate with the owner's others (`UnfundedRetries`).
- **Wrong guess:** The first report was retracted, because [equal-loads-starve-higher-key](equal-loads-starve-higher-key.md) failed its control too.
- **Rejected:** Deferring a job after its second expiry. An honest one would wait for its owner's whole backlog again.
- **Cost:** Three small tables. The ledger cannot tell such a challenge from a slow job. So while a verifier lacks their bonds, an owner's
  slow jobs can take more than an equal share of its watchers' cores. An owner without a lease still gets the next ones in rotation.
  [The watcher's list](on-time-unfunded-challenges-starve-owner.md) has since replaced that guess.
- **Tests:** `unfunded_challenges_block_no_other_job_of_their_owner`, `repeated_leases_of_unfunded_challenges_alternate_with_their_owners_other_jobs`.
