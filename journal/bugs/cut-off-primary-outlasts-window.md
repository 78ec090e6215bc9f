# One cut-off validator hid a lie from `gerdt watch`

**Found by** the tester of the core, a model.

**Symptom.** With the devnet's window of 12 blocks, the watcher's primary validator lost its peers and kept answering. The lie was final in 3 of 10
attempts.

**Cause.** A reply counts as stale only once it is 10 blocks old, whatever the window.

**Fix.** If its polls are less than 10 blocks apart, the watcher asks other validators for their height at each one.

**Cost.** At least 4 more small queries per poll on such a chain. None with the production rules.

**Test.** `a_primary_validator_that_lags_by_less_than_a_stale_reply_hides_no_lie`.
