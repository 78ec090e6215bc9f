# Under protocol version 3, evidence and `payment list` called the copy of a paid job payable

- **Found by:** The tester of migrations, a model.
- **Symptom:** Both said `payable`, but the next run held the job. The bundle kept that answer after the upgrade.
- **Cause:** Both looked the job up in `PaidJobs`, which is empty under version 3.
- **Fix:** A bundle of that version says `unexported`. Its reads are unchanged, so every earlier bundle verifies. `fetch_payments` finds the copies as a preview does, and [at first called them held](version-3-list-invents-hold.md).
- **Cost:** Such a bundle never says `payable`. Under version 3, `payment list` of a batch with payable or held jobs reads all of the owner's batches.
- **Still open** (`version-3-dashboard-calls-copy-payable`): The dashboard looks only in `PaidJobs`. No fix was tried, because it would have to read those batches at each refresh.
  `the_dashboards_lookup_of_version_3_finds_the_copy_of_a_paid_job` is expected to fail.
- **Tests:** `a_bundle_of_protocol_version_3_proves_no_job_payable`, `the_list_of_version_3_shows_the_copy_of_a_paid_job_as_held_only_with_a_hold`.
