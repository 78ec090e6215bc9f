# `batch wait` reported a cancelled batch as plainly settled

**Found by** the tester of clients' requests, a model.

**Symptom.** Without placeholders, the text omitted the cancellation. `--json` and Python always did. If placeholders had completed the batch, a repeated `batch cancel` reported their jobs again. The summaries of an export and of evidence counted them as failed.

**Cause.** The wait tested the number of placeholders. The cancellation recognized a repeat by a digest that only `CancelBatch` replaces.

**Fix.** The wait reports `submission_state` and `placeholder_count`. The cancellation of a complete batch counts no job. The summaries use `is_placeholder`.

**Cost.** The wait reads every specification once, as an export does: only their digest reveals a cancellation.

**Test.** `a_wait_reports_a_cancellation_and_a_repeat_cancels_nothing`, `summaries_count_no_placeholder`.
