groups:
  - name: sitemirror
    rules:
      - alert: SiteMirrorSiteHasNoWorker
        expr: |
          max by (site) (
            max_over_time(sitemirror_worker_uptime_seconds[1d]) or ALERTS{alertname="SiteMirrorSiteHasNoWorker"}
          )
            unless max by (site) (sitemirror_worker_member) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No worker of {{ $labels.site }} is running and connected to its brokers."

      # The other sites raise this one, because a dark site's own Prometheus may be dark too. An unknown age (NaN) is not current.
      - alert: SiteMirrorSiteDark
        expr: |
          min by (site, source) (sitemirror_checkpoint_age_seconds)
            unless on (site, source) sitemirror_checkpoint_age_seconds <= 30
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No worker of {{ $labels.site }} has current positions from {{ $labels.source }}: that site or its link is down. Run sitemirror status --all-sites."

      - alert: SiteMirrorCopyLagHigh
        expr: max by (site, origin) (sitemirror_lag_seconds) > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The copy of {{ $labels.origin }} at {{ $labels.site }} is over 30 s behind. Run sitemirror status."

      - alert: SiteMirrorCheckpointsStale
        expr: max by (site, source) (sitemirror_checkpoint_age_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Groups that move from {{ $labels.source }} to {{ $labels.site }} would repeat over 10 s of records."

      - alert: SiteMirrorRetentionWillOvertakeBacklog
        expr: |
          min by (site, origin) (
            predict_linear((sitemirror_retention_margin_seconds < +Inf)[10m:], 12 * 3600)
              and sitemirror_retention_margin_seconds < 12 * 3600
          ) < 0
            and max by (site, origin) (sitemirror_lag_seconds) > 60
          or min by (site, origin) (
            label_replace(
              label_replace(
                sitemirror_unsent_size_margin_seconds < 12 * 3600 or sitemirror_unsent_time_margin_seconds < 12 * 3600,
                "origin", "$1", "site", "(.*)"
              ),
              "site", "$1", "target", "(.*)"
            )
          )
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Within 12 hours {{ $labels.origin }} will delete records that {{ $labels.site }} lacks. Raise retention.ms or retention.bytes, or restore the flow."

      - alert: SiteMirrorPartitionsBlocked
        expr: sum by (site, origin) (sitemirror_partitions_blocked) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Partitions from {{ $labels.origin }} are blocked at {{ $labels.site }}. sitemirror status names the fix."

      - alert: SiteMirrorRecordsLost
        expr: |
          max by (site, kind) (
            sitemirror_unacknowledged_incidents{kind!~"origin_recreated|copy_truncated|peer_unanswered|.*duplicate.*"}
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} may differ from its origins: {{ $labels.kind }}. Run sitemirror status, and then sitemirror acknowledge."

      - alert: SiteMirrorGroupsCannotMove
        expr: sum by (site, lost_site) (sitemirror_audit_groups{action=~"decide|repair|resolve"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some groups could not move to {{ $labels.site }}. Run sitemirror audit --lose {{ $labels.lost_site }}."

      - alert: SiteMirrorLinkSaturated
        expr: |
          sum by (site, link) (rate(sitemirror_link_received_bytes_total[5m]))
              / max by (site, link) (sitemirror_link_budget_bytes_per_second) > 0.9
            or sum by (site, link) (rate(sitemirror_link_sent_bytes_total[5m]))
              / max by (site, link) (sitemirror_link_budget_bytes_per_second) > 0.9
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} has used over 90% of its budget for 30 minutes. Raise the budget or exclude topics."

      - alert: SiteMirrorProblem
        expr: sum by (site, kind) (sitemirror_problems) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} reports {{ $labels.kind }}. sitemirror status names the cause and the fix."
