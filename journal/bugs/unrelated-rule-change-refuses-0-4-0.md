# An unrelated rule change stopped a submission of 0.4.0

- **Found by:** The tester of export tickets and late closes, a model.
- **Symptom:** After `--add-owner`, a running submission with windows of over a day was refused, and told to pass an option that 0.4.0 lacks.
- **Cause:** The fix of [running-submission-closes-late](resumed-submission-closes-late.md) counted every rule change.
- **Fix:** Only a change that can delay the windows of the jobs' program counts (C6). The refusal names the release that has the option.
- **Cost:** One more read per program of an `AddJobs`.
- **Test:** `only_a_change_that_can_delay_a_window_refuses_a_late_job`.
