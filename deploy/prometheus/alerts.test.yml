# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy night raises no alert
    interval: 1m
    input_series:
      - {series: gerdt_quorum, values: 1x400}
      - {series: gerdt_lane_stalled, values: 0x100 1 0x299}
      - {series: gerdt_worker_slashed_cents, values: 5x400}
      - {series: 'gerdt_batch_jobs{batch="a"}', values: 2800x400}
      - {series: 'gerdt_batch_unsettled_jobs{batch="a"}', values: 2800x54 2800-10x280 0x60}
      - {series: 'gerdt_batch_unchecked_jobs{batch="a"}', values: 0x20 5x300 0x80}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[7h])', eval_time: 390m}
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: gerdt_quorum, values: 1x100 0x20}
      - {series: gerdt_lane_stalled, values: 0x100 1x20}
      - {series: 'gerdt_batch_jobs{batch="a"}', values: 2800x120}
      - {series: 'gerdt_batch_unsettled_jobs{batch="a"}', values: 2800-7x120}
      - {series: 'gerdt_batch_unsettled_jobs{batch="b"}', values: 1x120}
      - {series: 'gerdt_batch_unchecked_jobs{batch="b"}', values: 1x120}
      - {series: 'gerdt_batch_voided_jobs{batch="b"}', values: 1x120}
      - {series: gerdt_batch_unverified_jobs, values: 1x120}
      - {series: gerdt_batch_fraud_jobs, values: 1x120}
      - {series: gerdt_batch_missing_results, values: 1x120}
      - {series: gerdt_validator_voting, values: 0x120}
      - {series: gerdt_validator_archive_complete, values: 0x120}
      - {series: 'gerdt_validator_voting{instance="wiped"}', values: 1x120}
      - {series: 'gerdt_validator_storage_complete{instance="wiped"}', values: 0x120}
      - {series: gerdt_validator_clock_error_seconds, values: 120x120}
      - {series: gerdt_validator_equivocators, values: 1x120}
      - {series: gerdt_worker_active, values: 0x120}
      - {series: gerdt_worker_slashed_cents, values: 0x100 5x20}
      - {series: gerdt_worker_failed, values: 1x120}
      - {series: gerdt_watch_uncovered_jobs, values: 1x120}
      - {series: 'gerdt_watch_jobs{state="missed"}', values: 0x100 1x20}
      - {series: 'gerdt_watch_jobs{state="contradicted"}', values: 0x100 1x20}
      - {series: 'up{job="gerdt-monitor"}', values: 0x120}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 2h
        exp_samples: [{value: 20}]
  - name: a loss during a long outage raises its alert for an hour
    interval: 1m
    input_series:
      - {series: gerdt_worker_slashed_cents, values: 0x10 _x120 5x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 140m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 200m}
  - name: jobs missed before a first scrape or during a restart raise their alert for an hour
    interval: 1m
    input_series:
      - {series: 'gerdt_watch_jobs{state="missed", instance="new"}', values: _x130 4x120}
      - {series: 'gerdt_watch_jobs{state="missed", instance="long-outage"}', values: 0x10 _x120 4x120}
      - {series: 'gerdt_watch_jobs{state="missed", instance="lower"}', values: 9x130 4x120}
      - {series: 'gerdt_watch_jobs{state="missed", instance="equal"}', values: 4x125 stale _x3 4x120}
      - {series: 'gerdt_watch_jobs{state="missed", instance="reset"}', values: 4x125 stale _x3 0x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 140m, exp_samples: [{value: 4}]}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 200m}
