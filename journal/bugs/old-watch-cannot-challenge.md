# `gerdt watch` of release 0.4.0 protected no job of machine version 3

- **Found by:** The tester of models, a model.
- **Symptom:** The ledger refused its 4 challenges, and lies in a `--no-verifier` batch became final, unverified.
- **Cause:** That binary computes traces of version 2. It registers nowhere, so a client cannot see it. The upgrade steps let it go last.
- **Fix:** The ledger cannot accept its trace, whose hashes differ from the true ones on every job, so it would lose every bond. But payouts and results
  are comparable. If they differ from the leading trace's, the claim now buys the remaining extensions, and validators replay the job (C11).
- **Rejected:** Making `batch submit` wait for the watchers. They register nowhere, and any account could pose as one.
- **Cost:** The watcher pays `min_bond` and two replay shares for each lie, and earns no reward. It also pays if the model's result differs between the
  versions, and it misses a lie that equals the result of version 2. So the steps still upgrade it first.
- **Open:** For that lie, the watcher's claim carries no information. It claims on every job of version 3, because the hashes always differ, and it sends
  the same bytes whether the standing result is true or false. It computes no state of version 3, so it cannot play a game. Only a replay tells the cases apart.
- **Failed attempt:** A replay for every such claim. It stops the lie, but `a_watcher_that_runs_a_job_of_version_3_on_version_2_risks_no_bond` fails: validators
  replay each honest job at the watcher's cost. Once its funds are spent, it misses the lies that it stops now.
- **Untried:** Taking such a claim from a funded account as notice of an old watcher, so that `batch submit` keeps the owner's later batches on version 2 or
  refuses `--no-verifier`. That leaves the current batch exposed. Or requiring a verifier on version 3 for a transition period, which suffices if it is honest.
- **Test:** `a_watcher_of_version_2_can_challenge_a_job_of_version_3`.
