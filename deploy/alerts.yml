# Prometheus alert rules. They expect every replica to be scraped, in a job named "custody".
groups:
  - name: custody
    rules:
      - alert: CustodyReplicaDown
        expr: up{job="custody"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart or replace it before another fails."
      - alert: CustodyNoLeader
        expr: max by (site) (custody_replica_leading) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} has no leader. `custody status` shows which replicas are down or waiting."
      - alert: CustodyReplicaWaiting
        expr: custody_replica_waiting == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} may not vote yet. `custody status` says what it waits for."
      - alert: CustodyTransferStuck
        expr: max by (site) (custody_oldest_unsettled_seconds) > 90
        labels: {severity: page}
        annotations:
          summary: "Jobs sealed by {{ $labels.site }} run nowhere. See `custody transfers`."
      - alert: CustodyLinkSilent
        expr: max by (site, peer) (custody_link_silent) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} cannot reach {{ $labels.peer }}. Jobs bound there keep running at home."
      - alert: CustodySinkUnreachable
        expr: max by (site) (custody_sink_reachable) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} cannot reach the sink, or a shard of it, so its jobs may not be paying."
      - alert: CustodySinkHalted
        expr: max by (site) (custody_sink_halted + custody_sink_strangers) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} does not have what it once confirmed, and has stopped paying. See `custody status`."
      - alert: CustodyDatabaseBehind
        expr: max by (site) (custody_sink_database_failing) > 0 or max by (site) (custody_sink_database_lag_payments) > 100000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The database of {{ $labels.site }} is falling behind its ledger. Payments go on."
      - alert: CustodyJobsNotRunning
        expr: max by (site) (custody_jobs_without_worker) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} holds jobs that no worker can run. Start one that has their kind."
      - alert: CustodyJobsOutOfPlace
        expr: max by (site) (custody_jobs_out_of_place) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} holds jobs that its stay rule forbids. `custody drain watch` says why each is left."
      - alert: CustodyJobsFailed
        expr: max by (site) (custody_jobs_failed) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Jobs in {{ $labels.site }} have failed. `custody job list` gives the reasons."
      - alert: CustodyJobDisputed
        expr: max by (site) (custody_jobs_disputed) > 0
        labels: {severity: page}
        annotations:
          summary: "The sink holds another branch of a job in {{ $labels.site }}. Run `custody audit`."
      - alert: CustodyForkRefused
        expr: max by (site) (increase(custody_sink_forks_refused_total[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} refused a second branch of a chain. Run `custody audit`."
      - alert: CustodyCheckpointsContradict
        expr: max by (site) (custody_alarms) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} holds proof that a peer rewrote its history. See `custody status`."
      - alert: CustodyHandoffSlow
        expr: max by (site) (custody_handoff_p99_seconds) > 0.5 and sum by (site) (rate(custody_moves_admitted_total[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "p99 handoff from {{ $labels.site }} is over 500 ms."
      - alert: CustodyCertificateExpiring
        expr: custody_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Renew it."
