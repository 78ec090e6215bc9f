# A stored result expired before its job was final

**Found by** the tester of workers and storage, a model.

**Symptom.** With a retention of 120 blocks and windows that were longer, an executor that stored 40 results earned 30 to 33 fees. The
other results could never be downloaded, because a download needs finality.

**Cause.** The retention counted from the claim, and the expiry deleted the encodings of unsettled jobs. An owner controls the time to
finality through the declared time of its earlier jobs.

**Fix.** From protocol version 5 the retention counts from finality. A cursor still visits the encodings in order of creation, one
retention after it, and gives those that must stay a timer. So the night's claims and settlements write no further row, and encodings
from before the activation need no migration. The ledger and the client share one function for the end of the retention.

Encodings no longer expire in order, and one slow job would have kept every later shard on disk. So a validator also deletes, every 1,024
blocks, each segment that has no remaining encoding.

**Cost.** A timer row for most encodings at the end of their life, and storage for the time to finality. The chaos checker's `retention`
now counts from finality.

**Tests.** `a_result_outlasts_a_wait_for_finality_that_exceeds_the_retention`, also across the activation, and
`a_segment_between_two_retained_ones_can_be_deleted`.
