# A first claim that a verifier cannot fund stops its other owners' jobs (open)

- **Found by:** A review of the scheduler, by a model. A network of separate processes shows it too.
- **Symptom:** A job has no executor, and its verifier lacks the bond. Another owner's claimed jobs wait beside the idle watcher.
- **Cause:** That of [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md), whose fix covers only challenges.
- **Rejected:** An extra core for every repeated first claim. Those that wait for returning bonds or a congested ledger would then lease jobs up to the slot limit.
- **Failed attempt:** The ledger passed over every first claim whose bond was missing. The simulation then found a job beside an idle watcher.
- **Unfinished attempt:** An extra core for a first claim that is refused for lack of funds, while the ledger passes over its owner's further ones.
  That serves the other owner. But a first claim that was funded later still waited for another owner's long jobs.
  Locked funds were a wrong guess: the whole balance was free, and the job had no lease whenever the watcher answered. That test answers only
  every 60 blocks, so it may miss the short job's leases. The attempt also needs an exemption from the simulation's check for idle watchers.
- **Untried:** An extra core only for a bond above all of the account's funds.
- **Test:** `an_unfunded_first_claim_blocks_no_job_of_another_owner` is expected to fail.
