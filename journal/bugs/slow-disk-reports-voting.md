# A validator with a slow disk reported that it votes

**Found by** the tester of event names and operator fixes, a model, as the remainder of [another bug](stalled-disk-reports-voting.md).

**Symptom.** With repeated freezes of 2 s, `voting` returned to 1 at a lag of over 200 blocks, which restarted the alert's delay.

**Cause.** One executed block ended a stall, and the lag was never compared. The engine processes every view in order, so its own
`finalized_height` shows no lag either.

**Rejected.** Comparing the lag only after a stall. With 100 ms per sync, the validator executes a block before every check and still falls behind.

**Failed attempt.** Querying the peers at every fourth check. That added messages to a healthy network, and two seeded simulations failed:
`full_blocks_need_no_timeout_on_slow_links_with_f_validators_down` and `block_requests_to_frozen_peers_are_repeated_within_seconds`.

**Fix.** The monitor also queries the peers once it has executed 32 blocks fewer than the block interval allows.
If their verified finalization is over 64 views beyond the validator's own highest certificate,
`gerdt_validator_voting` is 0. The validator serves as before.

**Cost.** One request to each peer per 32 missing blocks, and per check during a lag. The new variant `VotingState::Lagging`.

**Tests.** `a_validator_that_lags_on_a_slow_disk_is_reported`, `a_lagging_validator_votes_again_once_its_disk_is_fast`.
