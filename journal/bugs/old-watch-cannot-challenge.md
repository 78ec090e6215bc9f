# `gerdt watch` of release 0.4.0 protects no job of machine version 3

- **Found by:** The tester of models, a model.
- **Symptom:** The ledger refused its 4 challenges, and lies in a `--no-verifier` batch became final, unverified.
- **Cause:** That binary computes traces of version 2. It registers nowhere, so a client cannot see it. The upgrade steps let it go last.
- **Open.** The ledger cannot accept its trace, which differs from the true one even when the payout agrees, so it would lose its bond on every job.
  The steps now upgrade it before the validators, and an owner can choose `--machine-version 2` meanwhile.
- **Test**, expected to fail: `a_watcher_of_version_2_can_challenge_a_job_of_version_3`.
