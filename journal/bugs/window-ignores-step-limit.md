# A job that overran its expected steps was final before anyone could check it

**Found by** a model that tested disputes.

**How it showed.** With an approved cap, a job that ran 3.5 times its `expected_steps` had a window of 11 s and took 21 s or more. The lie was
final while the watcher executed.

**Cause.** W and the queue's term count `run_steps`, which is as low as a quarter of `step_limit`.

**Fix.** The watcher extends the window until it has executed the job (C10). Sizing windows by `step_limit` would have doubled the night
of 20-minute jobs, and would not cover slow programs. [The design and its cost](slow-job-at-cap-outlasts-window.md) are those of that bug.

**Tests.** `a_watcher_that_needs_many_windows_still_eliminates_a_lie`, also for a job from before the activation, and
`the_window_of_a_claimed_job_is_extended_until_the_job_is_executed`.
