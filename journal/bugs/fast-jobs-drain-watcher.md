# A watcher paid extensions for jobs that kept their estimate

**Found by** the tester of the core, a model.

**Symptom.** Short jobs with right claims cost a watcher 0.40 each, until it could not fund the challenge of a later lie.

**Cause.** An unexecuted job was due with `base_window_blocks` left. A short job has little more than that at its admission, so it was due at
the poll that found it.

**Fix.** A job's first extension waits for two more polls: one to find the job, and one to see its execution end.

**Cost.** That extension has at least half of `base_window_blocks` to reach the validators, instead of five sixths.

**Test.** `the_window_of_a_claimed_job_is_extended_until_the_job_is_executed`.
