# A wiped validator reported `voting` without the last notarized block

**Found by** CI, in `validator_with_a_short_lag_syncs_when_no_peer_holds_its_missing_blocks`.

**Symptom.** With one of four validators down, two were wiped in turn, each until it reported `voting`. The fourth then stopped, the first
returned, and the chain stayed halted with three validators. That happened in 5 of 178 repetitions. Nothing was lost: the fourth had the block.

**Cause.** Catching up ended at the last final block. A later notarized block may be final too, so no view can skip it, and the wipes left one
copy. The engine fetched it only after the status said `voting`, and each request to a stopped peer took 2 s. A second wipe or a stop in that
time exceeded f faults without a sign. The same held for the certificates below the highest one. The block's ancestors were not fetched at
all before the next proposal.

**Fix.** The status is `recovering` until the validator holds a parent for the view after the surveyed one, the nullifications in between and
the parent's unexecuted ancestors, which it now fetches. It votes and serves meanwhile, so no quorum waits for it.

**Wrong guess.** That the failed run had two notarized blocks. One suffices.

**Cost.** After a start, `is_voting` becomes true later by those fetches.

**Tests.** `an_erased_validator_reports_voting_only_with_the_last_notarized_block`,
`an_erased_validator_reports_voting_only_with_the_ancestors_of_that_block`.
