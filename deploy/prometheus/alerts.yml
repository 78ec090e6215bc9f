# Expects the scrape jobs gerdt-monitor, gerdt-validator and gerdt-worker. See docs/guides/monitoring.md.
groups:
  - name: gerdt
    rules:
      # Replace 6 with the hour (UTC) of your daily payment cut-off.
      - record: gerdt:seconds_until_cutoff
        expr: vector(86400 - (time() + 86400 - 6 * 3600) % 86400)

      - alert: GerdtNoQuorum
        expr: gerdt_quorum == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No block is proven to become final}

      - alert: GerdtBatchesUnreadable
        expr: gerdt_batches_current == 0 and gerdt_quorum == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Blocks become final but the monitor cannot read the batches}

      - alert: GerdtWindowsNotClosing
        expr: gerdt_lane_stalled == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: Blocks become final but the deadlines that wait for a lane do not expire}

      # Extrapolates the last 30 minutes. A batch of 20-minute jobs settles none in its first hour,
      # so a batch younger than 90 minutes is judged only within 90 minutes of the cut-off.
      - alert: GerdtCutoffAtRisk
        expr: |
          gerdt_batch_unsettled_jobs > 0
          and gerdt_batch_unsettled_jobs
            + deriv(gerdt_batch_unsettled_jobs[30m]) * scalar(gerdt:seconds_until_cutoff) > 0
          and (gerdt_batch_jobs offset 90m
            or (gerdt_batch_jobs and on () gerdt:seconds_until_cutoff < 90 * 60))
        for: 10m
        labels: {severity: critical}
        annotations: {summary: The batch is projected to settle after the cut-off}

      - alert: GerdtUnverifiedJob
        expr: gerdt_batch_unverified_jobs > 0
        labels: {severity: critical}
        annotations: {summary: A job settled without the confirmation of its verifiers}

      - alert: GerdtVerifierClaimsVoid
        expr: gerdt_batch_voided_jobs > 0 and gerdt_batch_unsettled_jobs > 0
        labels: {severity: critical}
        annotations: {summary: A verifier's key was barred so another key must repeat its checks}

      - alert: GerdtVerifierBehind
        expr: gerdt_batch_unchecked_jobs > 0 and changes(gerdt_batch_unsettled_jobs[30m]) == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: Claims await a verifier and no job settles}

      - alert: GerdtProvenFraud
        expr: gerdt_batch_fraud_jobs > 0
        labels: {severity: warning}
        annotations: {summary: Evidence eliminated a claim}

      - alert: GerdtMissingResult
        expr: gerdt_batch_missing_results > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: A final result is not stored by a quorum}

      - alert: GerdtValidatorNotVoting
        expr: gerdt_validator_voting == 0 or gerdt_validator_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The validator does not vote or does not answer queries}

      - alert: GerdtArchiveIncomplete
        expr: gerdt_validator_archive_complete == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: The validator lacks pages of the archive}

      - alert: GerdtStorageIncomplete
        expr: gerdt_validator_storage_complete == 0 and gerdt_validator_voting == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: The validator lacks shards or pages of the archive}

      - alert: GerdtClockWrong
        expr: gerdt_validator_clock_error_seconds > 10
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The system clock differs from the median of the validators' clocks}

      - alert: GerdtEquivocation
        # The evidence is permanent, so the alert ends a day after the count last changed.
        expr: gerdt_validator_equivocators > 0 unless gerdt_validator_equivocators == gerdt_validator_equivocators offset 1d
        labels: {severity: critical}
        annotations: {summary: A validator signed conflicting votes}

      - alert: GerdtWorkerInactive
        expr: gerdt_worker_active == 0 or gerdt_worker_connected == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The worker is not registered or reaches no validator}

      # The second term of these two alerts finds an increase across the worker's outage.
      - alert: GerdtBondSlashed
        expr: |
          delta(gerdt_worker_slashed_cents[1h]) > 0
          or gerdt_worker_slashed_cents > last_over_time(gerdt_worker_slashed_cents[30d] offset 1h)
        labels: {severity: critical}
        annotations: {summary: A claim of the worker's account was proven wrong}

      - alert: GerdtLeaseExpired
        expr: gerdt_worker_failed == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: The worker has finished no lease on time since a late one}

      # The gauge restarts with its process, so any value after a change or a gap can be of new jobs.
      - alert: GerdtWatchUncovered
        expr: gerdt_watch_uncovered_jobs > 0
        labels: {severity: critical}
        annotations: {summary: The independent watcher lacks the funds or cores to protect a job}

      - alert: GerdtWatchMissed
        expr: |
          gerdt_watch_jobs{state="missed"} > 0 and (
            changes(gerdt_watch_jobs{state="missed"}[1h]) > 0
            or count_over_time(gerdt_watch_jobs{state="missed"}[1h:1m]) < 60
          )
        labels: {severity: critical}
        annotations: {summary: A job settled before the independent watcher had executed it}

      - alert: GerdtWatchContradicted
        expr: gerdt_watch_jobs{state="contradicted"} > 0
        labels: {severity: critical}
        annotations: {summary: A job settled on a trace that differs from the independent watcher's}

      - alert: GerdtTargetDown
        expr: up{job=~"gerdt-.+"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: A node or monitor cannot be scraped}
