# A restarted `gerdt watch` counted confirmed jobs as missed

**Found by** a model that checked client histories.

**How it showed.** After one restart, four confirmed jobs were reported as `missed`, and the command failed.

**Cause.** A trace was deleted when its job settled, and the verdict was kept only in memory. Without `--batch-id`, a batch that settled
during a restart was not selected, and its traces were deleted without a comparison.

**Fix.** The verdict is appended to a file for its batch before the trace is deleted. A batch with a saved trace is selected even if it
has settled. The command also waits out an outage at its start, where it used to exit.

**Cost.** A new directory, `data_dir/verdicts`, which grows by about 16 bytes a job and is never pruned.

A batch that is both created and settled while no watcher runs needed [another fix](watch-outage-hides-missed-batch.md).

**Tests.** `verdicts_outlast_a_restart`, `a_lie_that_became_final_during_a_restart_is_contradicted` and
`independent_watcher_waits_out_an_outage_at_its_start`.
