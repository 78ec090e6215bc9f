# A submission that spans an activation gets windows of days without a refusal

**Found by** a model that tested upgrades and recovery.

**Symptom.** An interrupted submission on a chain of 0.3.0, repeated after the upgrade, succeeded. Its last window closed in 7.66 days.

**Cause.** Only a new batch had a plan, and with it the check of its close. Each job gets the terms of its own admission.

**Fix.** A repetition checks the close of the missing jobs, under the current rules and the batch's saved rates. Python does too.

**Cost.** A few reads. An incomplete batch that needed `--allow-late-close` needs it again.

**Open: running-submission-closes-late.** The check is repeated after the uploads and after each wait for funds, at a few more reads per submission
(`an_activation_after_the_plan_causes_no_unconfirmed_late_close`). An activation or a rule change while the jobs are being sent is not noticed.
Up to 4 MiB of them are pending at once, so a check between transactions would help little.
Only a bound inside `AddJobs`, which is a new transaction format, would exclude that race.

**Tests.** `a_batch_that_cannot_close_within_a_day_needs_a_confirmation`, and the expected failure `a_running_submission_gets_no_unconfirmed_late_close`.
