# Jobs that `gerdt watch` of 0.4.0 has confirmed count as missed after the upgrade

**Found by** a model that tested the independent watcher, as a lead.

**Symptom.** Release 0.4.0 confirms a job. With the same `data_dir` and `--batch-id`, this release counts it as `missed`, and fails.

**Cause.** Release 0.4.0 deletes a trace at the settlement, and saves no verdict.

**Open.** A confirmed job and a missed one leave the same `data_dir` and the same ledger. Let the execution end one poll before the settlement, or one
poll after it. Neither run sends a transaction, and both leave the same height file and no trace, so no later release can count both correctly. Of the two counts, only `missed` claims
no check that did not happen. The upgrade steps say when to upgrade.

Leaving such jobs uncounted would let `--batch-id` succeed after a real miss. Executing them again would confirm jobs that nobody checked in time.
A separate count for unknown jobs would be true, but changes the output and the metrics, and the command would still have to fail.

**Tests.** `a_job_that_release_0_4_0_has_confirmed_is_not_missed` is expected to fail.
`a_trace_of_release_0_4_0_decides_a_settled_job_only_if_its_checksum_matches` covers the jobs that still have a trace.
