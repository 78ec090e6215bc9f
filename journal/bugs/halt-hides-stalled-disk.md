# A validator whose stalled disk halted the chain reported that it votes

**Found by** a model, as the remainder of [another bug](stalled-disk-reports-voting.md).

**Symptom.** With f validators down, a stalled disk on one more halted the chain. Every running validator reported `voting`.

**Cause.** The monitor recognized a stalled disk only by the progress of its peers.

**Fix.** After about 10 s without an executed block, the validator writes and syncs one byte. If that takes over 30 s, `gerdt_validator_voting` is 0
until a later write takes less. The validator serves as before.

**Cost.** One sync per eight checks during a halt, and the small file `disk-probe/00` beside the votes. The new variant `VotingState::DiskTimeout`.

**Test.** `a_stalled_disk_that_halts_the_chain_is_reported`.
