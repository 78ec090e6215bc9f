# A former event name came back without a confirmation

**Found by** the tester of summaries, a model.

**Symptom.** A paid batch was renamed from `flood`. A batch with other job ids then took that name, and a retry of the first under `flood` paid again.

**Cause.** Taking a former name needed `--distinct-from` only for batches that share a job id, but it opens the name for every later submission.

**Fix.** [The ledger refuses a former name](rename-races-with-submission.md). Requiring the option for every other named batch [failed](former-name-ignores-unnamed-payer.md).

**Cost.** A former name cannot be used again.

**Test.** `a_former_name_is_refused_for_a_batch_with_other_job_ids`.
