# A validator under 64 blocks behind never caught up with peers that had synced

**Found by** the tester of consensus, a model.

**Symptom.** It waited for blocks that no running peer held, and refused their state as too near. The quorum needed it.

**Cause.** A sync required a lag of 64 blocks, on the assumption that peers retain 128. A peer that has synced holds none below its state.

**Fix.** After 10 s behind its peers without an executed block, a validator accepts any later state that f+1 offer. Delivery had the same
assumption: it took a jump of up to 8 blocks for lost acknowledgements and waited for those blocks. It now skips them if they are missing
after 2 s.

**Cost.** A validator whose blocks stall for another reason may run a sync that it does not need.

**Tests.** `validator_with_a_short_lag_syncs_when_no_peer_holds_its_missing_blocks`,
`a_state_sync_may_skip_a_few_blocks_that_no_peer_holds`.
