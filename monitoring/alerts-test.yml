# promtool test rules monitoring/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster raises nothing, whatever mistakes its users make
    interval: 1m
    input_series:
      - {series: 'up{job="varve"}', values: 1x20}
      - {series: 'varve_meta_leader{instance="a"}', values: 1x20}
      - {series: 'varve_meta_leader{instance="b"}', values: 0x20}
      - {series: varve_timeline_staleness_seconds, values: 0.2x20}
      - {series: varve_query_seconds_count, values: 0+100x20}
      - {series: 'varve_query_seconds_bucket{le="0.25"}', values: 0+100x20}
      - {series: 'varve_query_seconds_bucket{le="+Inf"}', values: 0+100x20}
      - {series: 'varve_query_failures_total{code="SQL_SYNTAX"}', values: 0+50x20}
      - {series: varve_streams_rejecting, values: 0x20}
      - {series: varve_streams_rejected_fullness, values: 0x20}
      - {series: varve_retention_clock_gap_seconds, values: 0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: every alert can fire
    interval: 1m
    input_series:
      - {series: 'up{job="varve"}', values: 0x20}
      - {series: varve_meta_leader, values: 0x20}
      - {series: varve_nodes_lost, values: 1x20}
      - {series: varve_timeline_staleness_seconds, values: 9x20}
      - {series: varve_query_seconds_count, values: 0+100x20}
      - {series: 'varve_query_seconds_bucket{le="0.25"}', values: 0+90x20}
      - {series: 'varve_query_seconds_bucket{le="1.0"}', values: 0+100x20}
      - {series: 'varve_query_seconds_bucket{le="+Inf"}', values: 0+100x20}
      - {series: 'varve_query_failures_total{code="TIMEOUT"}', values: 0+5x20}
      - {series: 'varve_query_marked_total{mark="partial"}', values: 0+1x20}
      - {series: varve_streams_stuck, values: 1x20}
      - {series: varve_stream_lag_records, values: 200000x20}
      - {series: varve_streams_rejecting, values: 1x20}
      - {series: varve_streams_rejected_fullness, values: 0.6x20}
      - {series: 'varve_stream_commit_seconds_bucket{le="5.0"}', values: 0+60x20}
      - {series: 'varve_stream_commit_seconds_bucket{le="+Inf"}', values: 0+60x20}
      - {series: 'varve_store_handoff_seconds_bucket{le="5.0"}', values: 0+60x20}
      - {series: 'varve_store_handoff_seconds_bucket{le="+Inf"}', values: 0+60x20}
      - {series: varve_jobs_failed_lately, values: 1x20}
      - {series: varve_jobs_longest_wait_seconds, values: 2000x20}
      - {series: varve_meta_backup_age_seconds, values: 900x20}
      - {series: varve_retention_clock_gap_seconds, values: 3600x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 17}]
