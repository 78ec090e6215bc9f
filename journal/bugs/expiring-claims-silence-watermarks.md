# Claims that expired at no fee silenced watermarks

**Found by** the tester of the core, a model.

**Symptom.** Claims that expired before a leader could include them overflowed the `claim` lane, so leases did not expire.

**Cause.** Each overflow counts as a lost transaction and stops the lane's watermark for 6 s, and an expired transaction pays nothing.

**Fix.** A transaction that expires within 32 blocks is admitted only while the lane is at most an eighth full, and its refusal is no loss.
An overflow therefore needs 28 MiB of claims that stay long enough for leaders to include and charge them. Workers' claims have no expiry.

**Limit.** Of such a backlog, only the part that blocks include before it expires pays.

**Test.** `claims_that_expire_at_once_cannot_overflow_the_claim_lane`.
