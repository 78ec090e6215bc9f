# A validator with a slow disk reports that it votes

**Open. Found by** the tester of event names and operator fixes, a model, as the remainder of [another bug](stalled-disk-reports-voting.md).

**Symptom.** With repeated freezes of 2 s, `voting` returns to 1 at a lag of over 200 blocks, which restarts the alert's delay.

**Cause.** One executed block ends a stall, and the lag is never compared.

**Attempts.** None.

**Test.** `a_validator_that_lags_on_a_slow_disk_is_reported`, expected to fail.
