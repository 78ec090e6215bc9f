# The largest transfers never ended on the documented link

**Found by** a model's test of every bulk operation at its largest size. The manual listed the upload as a limit.

**Symptom.** At 300 kbit/s, a result of 32 MiB was never stored, with 4 or 100 validators, and an archive read moved twice its bytes without ending.

**Cause.** A request had at most 120 s for each 4 MiB, whatever the link. Probes added an upload every 16 s, faster than they ended. A validator also demanded a sixteenth of a body in each 20 s.

**Fix.** [Timeouts follow from evidence](../transfer-budget.md#the-largest-transfers). A body with a credential needs only 64 KiB in 20 s.
On real processes, a result of 8 MiB was then stored over 100 kB/s after 170 s and 16.9 MB. Before, it was not after 300 s and 28 MB.

**Cost.** An account can keep its share of a validator's body memory for 3.2 kB/s a body. Other accounts still evict what exceeds that share.

**Test.** `a_result_upload_ends_on_the_documented_link` and the other `operation_tests`, and `only_a_large_body_with_a_credential_may_arrive_slowly`.
