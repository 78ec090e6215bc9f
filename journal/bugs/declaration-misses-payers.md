# A declaration released a job without naming its payer

**Found by** a model that read the code.

**Symptom.** `payment declare --event` made a withheld job payable, although `--distinct-from` did not name the batch that had paid it.

**Cause.** The check took each job's payer from `paid_in_batch` or `PaidJobs`, which hold only the newest. It also skipped named batches with a run,
whose held or excluded jobs a later run can pay.

**Fix.** It compares the paid and unpaid jobs of each pair of batches. It also lists [every payer without a name](distinct-from-hides-older-payer.md).

**Cost.** A first name reads the owner's named retries if the batch has a paid or ambiguous job. If a retry of the batch has one, it reads every named batch.

**Tests.** The four named `a_first_name_lists_...`, and `a_newer_payer_does_not_hide_the_original_of_a_duplicate_of_version_4`.
