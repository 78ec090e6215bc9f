# Aborting the rest of an exported correction paid a job that it had set to 0.00

**Found by** a model that followed earlier testers' leads.

**Symptom.** The original's next run paid 900.00 with status 0.

**Cause.** An abort kept only the jobs with an instruction, which a zero never gets.

**Fix.** A result that a run of its batch has observed is applied, and no abort withdraws it.

**Test.** `an_abort_withdraws_no_zero_that_a_run_has_observed_unless_that_is_cancelled`.
