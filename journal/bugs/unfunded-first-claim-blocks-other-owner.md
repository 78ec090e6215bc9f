# A first claim that a verifier cannot fund stops its other owners' jobs (open)

- **Found by:** A review of the scheduler, by a model. It is shown on the ledger alone.
- **Symptom:** A job has no executor, and its verifier lacks the bond. Another owner's claimed jobs wait beside the idle watcher.
- **Cause:** That of [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md), whose fix covers only challenges.
- **Rejected:** An extra core for every repeated first claim. Those that wait for returning bonds or a congested ledger would then lease jobs up to the slot limit.
- **Untried:** An extra core only for a bond above all of the account's funds.
- **Test:** `an_unfunded_first_claim_blocks_no_job_of_another_owner` is expected to fail.
