# Jobs that `gerdt watch` of 0.4.0 has confirmed count as missed after the upgrade

**Found by** a model that tested the independent watcher, as a lead.

**Symptom.** Release 0.4.0 confirms a job. With the same `data_dir` and `--batch-id`, this release counts it as `missed`, and fails.

**Cause.** Release 0.4.0 deletes a trace at the settlement, and saves no verdict.

**Fix.** A confirmed job and a missed one leave the same `data_dir` and the same ledger, so such a job now counts as `unknown`. At its first start this release records the height of
`data_dir`. A job without a trace or verdict is unknown if it had settled by then, and either `data_dir` had no verdicts at all or 0.4.0 could execute its batch. Every other one is still `missed`.

**Cost.** `--batch-id` still fails, with a message of its own. Leaving such jobs uncounted would let it succeed after a real miss, and executing them again would confirm jobs that nobody checked in time.

**Tests.** `a_job_that_release_0_4_0_has_confirmed_is_not_missed`.
`a_trace_of_release_0_4_0_decides_a_settled_job_only_if_its_checksum_matches` covers the jobs that still have a trace.
