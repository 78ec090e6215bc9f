# Jobs that `gerdt watch` of 0.4.0 has confirmed count as missed after the upgrade

**Found by** a model that tested the independent watcher, as a lead.

**Symptom.** Release 0.4.0 confirms a job. With the same `data_dir` and `--batch-id`, this release counts it as `missed`, and fails.

**Cause.** Release 0.4.0 deletes a trace at the settlement, and saves no verdict.

**No fix is possible.** A confirmed job and a missed one leave the same `data_dir` and the same ledger. Of the two counts, only `missed` claims
no check that did not happen. The upgrade steps say when to upgrade.

**Tests.** `a_trace_of_release_0_4_0_decides_a_settled_job_only_if_its_checksum_matches` covers the jobs that still have a trace.
