# Invalid `ReleaseSlots` held the `claim` watermark

**Found by** the tester of budgets, a model.

**Symptom.** 3,300 pending declines, each with one job listed 1,024 times, became invalid by height and left the pool at about 10 per
block. Another owner's job with a silent executor got its first claim after 339 blocks instead of 79.

**Cause.** The [budget for refusals](invalid-candidates-stall-leaders.md) covered `ReleaseSlots`, and lease deadlines wait for the
oldest entry of their lane. The ledger also loaded a job once per repetition of its id.

**Fix.** The `claim` lane has no such budget, and the ledger reads each listed job once. No verdict or fee changes.

**Rejected.** Only removing repetitions: unknown ids would still spend the budget.

**Cost.** As in 0.4.0, [only the lane's size bounds these checks](invalid-releases-have-no-budget.md).

**Test.** `invalid_declines_leave_with_the_block_that_invalidates_them` and `the_check_of_a_decline_reads_a_repeated_job_once` in
`crates/validator/src/mempool/tests/refusals.rs`.
