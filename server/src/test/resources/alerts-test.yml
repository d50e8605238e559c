# For `promtool test rules`. All is well for five minutes, then everything goes wrong at once.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      # Leadership passing from a to b is no alert.
      - {series: 'up{job="custody",site="z01",instance="a"}', values: 1x25}
      - {series: 'custody_replica_leading{site="z01",instance="a"}', values: 1x1 0x24}
      - {series: 'custody_replica_leading{site="z01",instance="b"}', values: 0x1 1x24}
      # z02 goes wholly down, and its series end. z03 answers, but has no leader.
      - {series: 'up{job="custody",site="z02",instance="c"}', values: 1x5 0x20}
      - {series: 'custody_replica_leading{site="z02",instance="c"}', values: 1x5 stale}
      - {series: 'up{job="custody",site="z03",instance="d"}', values: 1x25}
      - {series: 'custody_replica_leading{site="z03",instance="d"}', values: 1x5 0x20}
      - {series: 'custody_link_emptied{site="z01",peer="z02"}', values: 0x25}
      - {series: 'custody_jobs_held{site="z02",instance="c"}', values: 201x5 stale}
      - {series: 'custody_copies_stored{site="z01",of="z02"}', values: 200x25}
      # z05 is emptied, and then stopped on purpose.
      - {series: 'custody_link_emptied{site="z01",peer="z05"}', values: 0x3 1x22}
      - {series: 'up{job="custody",site="z05",instance="g"}', values: 1x5 0x20}
      - {series: 'custody_replica_leading{site="z05",instance="g"}', values: 1x5 stale}
      # A cut that heals within a minute is no alert either.
      - {series: 'custody_problem{site="z01",level="failing",problem="cannot_sign"}', values: 0x4 1x21}
      - {series: 'custody_problem{site="z01",level="failing",problem="alarm"}', values: 0x25}
      - {series: 'custody_problem{site="z01",level="warning",problem="no_spare"}', values: 0x2 1x23}
      # z01 hears of the sink's new description within minutes, and z04 never does.
      - {series: 'custody_description_version{site="sink",of="sink"}', values: 1x5 2x20}
      - {series: 'custody_description_version{site="z01",of="sink"}', values: 1x8 2x17}
      - {series: 'custody_description_version{site="z04",of="sink"}', values: 1x26}
      - {series: 'custody_sink_kind_fullest_inbox_instructions{site="sink",kind="netting"}', values: 10x5 60000x20}
      # The fork is refused just as the sink's leader changes.
      - {series: 'custody_sink_forks_refused_total{site="sink",instance="e"}', values: 4x14 stale}
      - {series: 'custody_sink_forks_refused_total{site="sink",instance="f"}', values: _x15 5x10}
      - {series: 'custody_handoff_seconds_bucket{site="z01",peer="z02",le="0.5"}', values: 0+100x5 590+90x20}
      - {series: 'custody_handoff_seconds_bucket{site="z01",peer="z02",le="1.0"}', values: 0+100x26}
      - {series: 'custody_handoff_seconds_bucket{site="z01",peer="z02",le="+Inf"}', values: 0+100x26}
      - {series: 'custody_payment_lateness_seconds_bucket{site="sink",le="5.0"}', values: 0+100x5 590+90x20}
      - {series: 'custody_payment_lateness_seconds_bucket{site="sink",le="30.0"}', values: 0+100x26}
      - {series: 'custody_payment_lateness_seconds_bucket{site="sink",le="+Inf"}', values: 0+100x26}
    alert_rule_test:
      - alertname: CustodySiteDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {site: z02, severity: page}
            exp_annotations:
              summary: z02 has no leader that answers. It held 201 jobs. Other zones have 200 copies. Unless it can start at once, run `custody takeover z02`. `custody status z02` says what is unpaid, and what to do.
          - exp_labels: {site: z03, severity: page}
            exp_annotations:
              summary: z03 has no leader that answers. No other zone reports a copy of its jobs. `custody status z03` says what is unpaid, and what to do.
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname, site, problem, severity) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="CustodySiteDown",site="z02",severity="page"}'}
          - {value: 1, labels: '{alertname="CustodySiteDown",site="z03",severity="page"}'}
          - {value: 1, labels: '{alertname="CustodyFailing",site="z01",problem="cannot_sign",severity="page"}'}
          - {value: 1, labels: '{alertname="CustodyWarning",site="z01",problem="no_spare",severity="ticket"}'}
          - {value: 1, labels: '{alertname="CustodyWarning",site="z04",problem="change_unfinished",severity="ticket"}'}
          - {value: 1, labels: '{alertname="CustodyScrapeFailing",site="z02",severity="ticket"}'}
          - {value: 1, labels: '{alertname="CustodyForkRefused",site="sink",severity="page"}'}
          - {value: 1, labels: '{alertname="CustodyHandoffSlow",site="z01",severity="ticket"}'}
          - {value: 1, labels: '{alertname="CustodyInboxFilling",site="sink",severity="ticket"}'}
          - {value: 1, labels: '{alertname="CustodyPaymentsLate",site="sink",severity="ticket"}'}
