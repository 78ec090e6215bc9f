# Timeouts that grew during a partial partition stopped blocks after its repair

**Found by** the tester of halts, a model.

**Symptom.** No block for 67 s after the repair, and later gaps of 32 s with one stalled disk.

**Cause.** Views ended through the validator in the middle but none was final, which counted as a slow network. Each halving took 64 blocks.

**Fix.** A stalled validator that is connected to less than a quorum resets its doublings, and four fast finalizations halve the timeouts. A
reset at each new connection was rejected: one faulty peer could reconnect to keep a slow network from ever finalizing.

**Tests.** `timeouts_do_not_outlast_a_partial_partition`, `timeouts_return_to_normal_within_20_fast_blocks`.
