# A submission that spans an activation gets windows of days without a refusal

**Found by** a model that tested upgrades and recovery.

**Symptom.** An interrupted submission on a chain of 0.3.0, repeated after the upgrade, succeeded. Its last window closed in 7.66 days.

**Cause.** Only a new batch had a plan, and with it the check of its close. Each job gets the terms of its own admission.

**Fix.** A repetition checks the close of the missing jobs, under the current rules and the batch's saved rates. Python does too.

**Cost.** A few reads. An incomplete batch that needed `--allow-late-close` needs it again.

**Remainder: running-submission-closes-late.** The check is repeated after the uploads and after each wait for funds, at a few more reads per submission
(`an_activation_after_the_plan_causes_no_unconfirmed_late_close`). That cannot cover the jobs in flight, up to 4 MiB. A bound in a new action would miss those that were signed before the activation,
so version 5 itself refuses late jobs of a batch that is older than the rules (C6). A named transfer confirms them, which only release 0.5.0 sends.
It costs a few reads per `AddJobs`. The race remains under version 4, whose rules are released.

**Tests.** `a_batch_that_cannot_close_within_a_day_needs_a_confirmation`, `a_running_submission_gets_no_unconfirmed_late_close`.
`a_running_submission_of_version_4_gets_no_unconfirmed_late_close` is expected to fail.
