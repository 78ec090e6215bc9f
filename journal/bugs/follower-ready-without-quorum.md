# A follower stayed ready while the chain had no quorum

**Found by** a model that tested the core.

**How it showed.** With the validators' peer links cut, all four failed `/readyz`, and the follower's succeeded for 45 s.

**Cause.** Any reply counted, and a validator without a quorum still serves its last state.

**Fix.** After 10 s plus 10 block intervals without a new final block, its state is `AwaitingBlocks`. It still answers queries.

**Test.** `replies_without_new_blocks_end_the_readiness_until_the_next_block`.
