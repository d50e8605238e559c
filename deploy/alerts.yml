# Prometheus alert rules, for the targets of prometheus.yml. docs/runbook.md says what to do.
groups:
  # A site's leader judges it as `custody status` does, and names each problem in a label.
  - name: custody-health
    rules:
      - alert: CustodySiteDown
        # A zone that was emptied may be stopped on purpose.
        expr: >
          count by (site) (up{job="custody"}) unless max by (site) (custody_replica_leading) == 1
          unless on (site) label_replace(min by (peer) (custody_link_emptied) == 1, "site", "$1", "peer", "(.*)")
        for: 30s
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $labels.site }} has no leader that answers.
            {{ if match "^sink(-.*-of-.*)?$" $labels.site -}}
            None of its jobs pays. If most of its disks are lost, restart no worker and see `custody ledger recover --help`.
            {{- else -}}
            {{ with printf "last_over_time(max(custody_jobs_held{site='%s'})[1d:1m])" $labels.site | query -}}
            It held {{ . | first | value | printf "%.0f" }} jobs. {{ end -}}
            {{ with printf "sum(custody_copies_stored{of='%s',site!='%s'}) > 0" $labels.site $labels.site | query -}}
            Other zones have {{ . | first | value | printf "%.0f" }} copies. Unless it can start at once, run `custody takeover {{ $labels.site }}`.
            {{- else -}}
            No other zone reports a copy of its jobs.
            {{- end }}
            {{- end }}
            `custody status {{ $labels.site }}` says what is unpaid, and what to do.
      - alert: CustodyFailing
        expr: max by (site, problem) (custody_problem{level="failing"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} is failing: {{ $labels.problem }}. See `custody status {{ $labels.site }}`."
      - alert: CustodyWarning
        # The second half finds a site that has an older description of some site than another has.
        expr: >
          max by (site, problem) (custody_problem{level="warning"}) > 0 or label_replace(
            count by (site) (custody_description_version < on (of) group_left max by (of) (custody_description_version)),
            "problem", "change_unfinished", "", "")
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} needs attention: {{ $labels.problem }}. See `custody status {{ $labels.site }}`."
  # What only Prometheus can see: its own scrapes, and change over time.
  - name: custody-trends
    rules:
      - alert: CustodyScrapeFailing
        expr: >
          up{job="custody"} == 0
          unless on (site) label_replace(min by (peer) (custody_link_emptied) == 1, "site", "$1", "peer", "(.*)")
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. It is down, or the targets or a certificate are out of date."
      - alert: CustodyForkRefused
        # Not `increase`: the count passes from one leader's series to the next.
        expr: max by (site) (custody_sink_forks_refused_total) > min by (site) (min_over_time(custody_sink_forks_refused_total[10m]))
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} refused a second branch of a chain. Run `custody audit`."
      - alert: CustodyHandoffSlow
        expr: histogram_quantile(0.99, sum by (site, le) (rate(custody_handoff_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "p99 handoff from {{ $labels.site }} is over 500 ms."
      - alert: CustodyInboxFilling
        # Half of what an inbox may hold.
        expr: max by (site, kind) (custody_sink_kind_fullest_inbox_instructions) > 50000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A job of the kind {{ $labels.kind }} has {{ $value }} instructions waiting. At 100,000 it refuses more."
      - alert: CustodyPaymentsLate
        expr: histogram_quantile(0.99, sum by (site, le) (rate(custody_payment_lateness_seconds_bucket[5m]))) > 5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 1% of the payments at {{ $labels.site }} are more than 5 s late."
