# The chaos checker expected a job in a later run after a release that changed nothing

- **Found by:** `bench chaos --validators 7`, which failed `payment_runs` in 3 of 53 runs. In the two with a history, every job was paid exactly once.
- **Symptom:** The load can hold one job twice, and then releases it twice. If the second release preceded a run in the same block, that run paid the job, and the checker expected it in the next run.
- **Cause:** The checker was wrong. It took a job's last decision as the height at which the job became payable, although
  [a job that stays payable keeps its height](late-release-empties-run.md). One of its planted bugs was this correct history.
- **Confirmation:** With the ledger of 8dea540, hold, hold, release, and then a release and a run in one block leave the job in that run. A further release is refused.
- **Fix:** The checker folds all of a job's decisions. The old rule also caught a decision that was saved after the job's run, so that is now a condition of its own.
  The check is stricter in one case: it used to accept a run that omitted a payable job, if a redundant release followed.
- **Tests:** `a_release_that_changes_nothing_does_not_move_a_job_to_a_later_run`, and two planted bugs in `each_planted_bug_fails_exactly_its_check`.
- **Not explained:** A fourth failure, of seed 35592, whose check was not recorded. It passed when repeated.
