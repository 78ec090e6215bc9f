# `batch wait` reported a cancelled batch as plainly settled (open before version 5)

**Found by** the tester of clients' requests, a model.

**Symptom.** Without placeholders, the text omitted the cancellation. `--json` and Python always did. If placeholders had completed the batch, a repeated `batch cancel` reported their jobs again. The summaries of an export and of evidence counted them as failed.

**Cause.** The wait tested the number of placeholders. The cancellation recognized a repeat by a digest that only `CancelBatch` replaces.

**Fix.** Version 5 records a cancellation in one row, and the wait reports `is_cancelled`. The cancellation of a complete batch counts no job. The summaries use `is_placeholder`.

**Failed attempt.** The wait read every specification, since only their digest reveals a cancellation. That [timed out on a slow link](wait-downloads-all-inputs.md). Earlier versions have no other record.

**Test.** `a_wait_reports_a_cancellation_and_a_repeat_cancels_nothing`, `summaries_count_no_placeholder`. `a_wait_reports_a_cancellation_of_version_4_without_placeholders` is expected to fail.
