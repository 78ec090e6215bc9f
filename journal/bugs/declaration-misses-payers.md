# A declaration released a job without naming its payer

**Found by** a model that read the code.

**Symptom.** `payment declare --event` made a withheld job payable, although `--distinct-from` did not name the batch that had paid it.

**Cause.** The check took each job's payer from `paid_in_batch` or `PaidJobs`, which hold only the newest. It also skipped named batches with a run,
whose held or excluded jobs a later run can pay.

**Fix.** It compares the paid and unpaid jobs of each pair of batches. Among payers without a name, it also lists the first one with the same
input and data file, for which protocol version 4 excludes the job.

**Rejected.** Listing every payer without a name. An owner whose job ids repeat would have to name each night from before the upgrade. The error
now says that such a batch also stands for the older ones.

**Cost.** A first name reads the owner's named retries if the batch has a paid or ambiguous job. If a retry of the batch has one, it reads every named batch.

**Tests.** The four named `a_first_name_lists_...`, and `a_newer_payer_does_not_hide_the_original_of_a_duplicate_of_version_4`.
