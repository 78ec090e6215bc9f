# One challenge that a verifier could not fund stopped its other owners' jobs

- **Found by:** The tester of the core, a model.
- **Symptom:** Another owner's honest jobs stayed `claimed` beside an idle watcher.
- **Cause:** The unfunded job went only behind its own owner's jobs. Once leased, it held a slot until an expiry that doubled each time.
- **Fix:** In protocol version 5 it ranks behind every owner's jobs. A watcher whose claim is refused for lack of funds also releases the slot,
  and repeats the claim while the ledger leaves it the job (S8). So a later batch does not wait, and no further watcher leases the job.
- **Rejected:** Freeing the slot of every late lease that lacks its bond. The ledger cannot tell it from a slow job, and would overload the watcher.
- **Cost:** An otherwise idle watcher leases the job again after each `base_lease_blocks` + W, for the fee of a release. Suspending it each time, as a first version did, drained the account.
  One that dies after the release delays the job by that time and one late lease. A watcher of 0.4.0 keeps the slot.
- **Open, as unfunded-claim-keeps-slot:** So does one with 8 released jobs per slot. Each poll proves every released job, so without that limit an unfunded
  watcher's cost would be quadratic in a batch's size. `watcher_at_its_limit_of_released_jobs_releases_the_slot_of_an_unfunded_claim` is expected to fail.
- **Tests:** `an_unfunded_challenge_ranks_behind_the_jobs_of_other_owners`, `watcher_releases_the_slot_of_an_unfunded_claim_and_repeats_the_claim` and
  `a_watcher_that_releases_the_slot_of_an_unfunded_challenge_verifies_a_later_batch_at_once`.
