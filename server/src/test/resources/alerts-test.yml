# For `promtool test rules`. All is well for five minutes, then everything goes wrong at once.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="custody",instance="a"}', values: 1x5 0x20}
      # Leadership passing from a to b is no alert.
      - {series: 'custody_replica_leading{site="z01",instance="a"}', values: 1x1 0x24}
      - {series: 'custody_replica_leading{site="z01",instance="b"}', values: 0x1 1x3 0x20}
      - {series: 'custody_replica_waiting{site="z01"}', values: 1 0x4 1x20}
      # Nor is a cut that heals within a minute.
      - {series: 'custody_oldest_unsettled_seconds{site="z01"}', values: 0x3 60x1 120x20}
      - {series: 'custody_link_silent{site="z01",peer="z02"}', values: 0x3 1x22}
      - {series: 'custody_sink_reachable{site="z01"}', values: 1x5 0x20}
      - {series: 'custody_jobs_without_worker{site="z01"}', values: 0x5 9x20}
      - {series: 'custody_jobs_out_of_place{site="z01"}', values: 0x1 3x24}
      - {series: 'custody_jobs_failed{site="z01"}', values: 0x5 1x20}
      - {series: 'custody_jobs_disputed{site="z01"}', values: 0x5 1x20}
      - {series: 'custody_alarms{site="z01"}', values: 0x5 1x20}
      - {series: 'custody_sink_forks_refused_total{site="sink"}', values: 4x5 5+1x20}
      - {series: 'custody_handoff_p99_seconds{site="z01"}', values: 0.4x5 0.9x20}
      - {series: 'custody_moves_admitted_total{site="z01",peer="z02"}', values: 0+10x26}
      - {series: 'custody_certificate_expiry_timestamp_seconds{site="z01"}', values: 2592600x26}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 14}]
