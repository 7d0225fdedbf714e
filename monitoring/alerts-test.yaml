# promtool test rules monitoring/alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a healthy site raises nothing
    interval: 1m
    input_series:
      - {series: 'sitemirror_worker_uptime_seconds{site="harbor"}', values: 0+60x60}
      - {series: 'sitemirror_worker_member{site="harbor"}', values: 1+0x60}
      - {series: 'sitemirror_lag_seconds{site="harbor",origin="north"}', values: 0.2+0x60}
      - {series: 'sitemirror_retention_margin_seconds{site="harbor",origin="north"}', values: 3600+0x60}
      - {series: 'sitemirror_partitions_blocked{site="harbor",origin="north"}', values: 0+0x60}
      - {series: 'sitemirror_checkpoint_age_seconds{site="harbor",source="north"}', values: 1+0x60}
      - {series: 'sitemirror_link_budget_bytes_per_second{site="harbor",link="uplink"}', values: 1000+0x60}
      - {series: 'sitemirror_link_received_bytes_total{site="harbor",link="uplink"}', values: 0+12000x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 50m, exp_samples: []}

  - name: an outage raises lag and age, and retention only where it is short
    interval: 1m
    input_series:
      - {series: 'sitemirror_lag_seconds{site="harbor",origin="north"}', values: 0+60x30}
      - {series: 'sitemirror_lag_seconds{site="harbor",origin="east"}', values: 0+60x30}
      - {series: 'sitemirror_retention_margin_seconds{site="harbor",origin="north"}', values: 21600-60x30}
      - {series: 'sitemirror_retention_margin_seconds{site="harbor",origin="east"}', values: 604800-60x30}
      - {series: 'sitemirror_checkpoint_age_seconds{site="harbor",source="north"}', values: 0+60x30}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SiteMirrorCopyLagHigh"}', value: 2}
          - {labels: '{alertname="SiteMirrorCheckpointsStale"}', value: 1}
          - {labels: '{alertname="SiteMirrorSiteDark"}', value: 1}
          - {labels: '{alertname="SiteMirrorRetentionWillOvertakeBacklog"}', value: 1}

  - name: an audit warns only of groups that need an operator's work before a move
    interval: 1m
    input_series:
      - {series: 'sitemirror_audit_groups{site="east",lost_site="north",action="repair"}', values: 2+0x20}
      - {series: 'sitemirror_audit_groups{site="east",lost_site="harbor",action="start"}', values: 900+0x20}
    promql_expr_test:
      - expr: count by (lost_site) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{lost_site="north"}', value: 1}

  - name: a dark site pages within 2 minutes, and one slow worker does not
    interval: 1m
    input_series:
      - {series: 'sitemirror_checkpoint_age_seconds{site="east",source="north",instance="a"}', values: 1+60x5}
      - {series: 'sitemirror_checkpoint_age_seconds{site="east",source="north",instance="b"}', values: 1+60x5}
      - {series: 'sitemirror_checkpoint_age_seconds{site="east",source="harbor",instance="a"}', values: 1+60x5}
      - {series: 'sitemirror_checkpoint_age_seconds{site="east",source="harbor",instance="b"}', values: 1+0x5}
    promql_expr_test:
      - expr: count by (source) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{source="north"}', value: 1}

  - name: workers that know no age neither silence the alert for a dark site nor raise it beside a current one
    interval: 1m
    input_series:
      - {series: 'sitemirror_checkpoint_age_seconds{site="east",source="north",instance="a"}', values: 1+60x5}
      - {series: 'sitemirror_checkpoint_age_seconds{site="east",source="north",instance="b"}', values: NaN NaN NaN}
      - {series: 'sitemirror_checkpoint_age_seconds{site="east",source="harbor",instance="a"}', values: 1+0x5}
      - {series: 'sitemirror_checkpoint_age_seconds{site="east",source="harbor",instance="b"}', values: NaN NaN NaN}
      - {series: 'sitemirror_checkpoint_age_seconds{site="harbor",source="north",instance="a"}', values: NaN NaN NaN}
    promql_expr_test:
      - expr: count by (source) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{source="north"}', value: 2}

  - name: the retention alert follows a partition to its new owner
    interval: 1m
    input_series:
      - {series: 'sitemirror_lag_seconds{site="harbor",origin="north"}', values: 0+60x30}
      - {series: 'sitemirror_retention_margin_seconds{site="harbor",origin="north"}', values: Inf Inf Inf Inf 3600-60x26}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SiteMirrorRetentionWillOvertakeBacklog",alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: an origin alerts for its size limit, and a falling estimate of several days does not
    interval: 1m
    input_series:
      - {series: 'sitemirror_unsent_size_margin_seconds{site="east",target="harbor"}', values: 3600-60x30}
      - {series: 'sitemirror_unsent_size_margin_seconds{site="north",target="harbor"}', values: 500000-6000x30}
      - {series: 'sitemirror_lag_seconds{site="harbor",origin="north"}', values: 0+60x30}
      - {series: 'sitemirror_retention_margin_seconds{site="harbor",origin="north"}', values: 500000-6000x30}
    promql_expr_test:
      - expr: count by (site, origin) (ALERTS{alertname="SiteMirrorRetentionWillOvertakeBacklog",alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{site="harbor",origin="east"}', value: 1}

  - name: an origin alerts for its time limit while the target exports nothing
    interval: 1m
    input_series:
      - {series: 'sitemirror_unsent_size_margin_seconds{site="east",target="harbor"}', values: 500000+0x30}
      - {series: 'sitemirror_unsent_time_margin_seconds{site="east",target="harbor"}', values: 43500-60x30}
      - {series: 'sitemirror_unsent_time_margin_seconds{site="north",target="harbor"}', values: 604800-60x30}
    promql_expr_test:
      - expr: count by (site, origin) (ALERTS{alertname="SiteMirrorRetentionWillOvertakeBacklog",alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{site="harbor",origin="east"}', value: 1}

  - name: a shrinking backlog saturates the link without a retention alert
    interval: 1m
    input_series:
      - {series: 'sitemirror_lag_seconds{site="harbor",origin="north"}', values: 9000-120x60}
      - {series: 'sitemirror_retention_margin_seconds{site="harbor",origin="north"}', values: 600+120x60}
      - {series: 'sitemirror_link_budget_bytes_per_second{site="harbor",link="uplink"}', values: 1000+0x60}
      - {series: 'sitemirror_link_received_bytes_total{site="harbor",link="uplink",peer="north"}', values: 0+29000x60}
      - {series: 'sitemirror_link_received_bytes_total{site="harbor",link="uplink",peer="east"}', values: 0+29000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="SiteMirrorCopyLagHigh"}', value: 1}
          - {labels: '{alertname="SiteMirrorLinkSaturated"}', value: 1}

  - name: vanished workers, blocked partitions and problems
    interval: 1m
    input_series:
      - {series: 'sitemirror_worker_uptime_seconds{site="east"}', values: 0+60x3}
      - {series: 'sitemirror_worker_member{site="east"}', values: 1+0x3}
      - {series: 'sitemirror_partitions_blocked{site="harbor",origin="north"}', values: 1+0x30}
      - {series: 'sitemirror_problems{site="harbor",kind="config_invalid"}', values: 1+0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SiteMirrorSiteHasNoWorker"}', value: 1}
          - {labels: '{alertname="SiteMirrorPartitionsBlocked"}', value: 1}
          - {labels: '{alertname="SiteMirrorProblem"}', value: 1}

  - name: the alert for a site without workers lasts until one returns
    interval: 1m
    input_series:
      - {series: 'sitemirror_worker_uptime_seconds{site="east"}', values: 0+60x3 _x1600 0+60x20}
      - {series: 'sitemirror_worker_member{site="east"}', values: 1+0x3 _x1600 1+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 26h
        exp_samples:
          - {labels: '{alertname="SiteMirrorSiteHasNoWorker"}', value: 1}
      - {expr: ALERTS, eval_time: 27h, exp_samples: []}

  - name: a loss alerts at once and until it is acknowledged
    interval: 1m
    input_series:
      - {series: 'sitemirror_unacknowledged_incidents{site="east",kind="offsets_deleted"}', values: 1+0x120 stale}
      - {series: 'sitemirror_unacknowledged_incidents{site="east",kind="origin_recreated"}', values: 1+0x200}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: &lost
          - {labels: '{alertname="SiteMirrorRecordsLost"}', value: 1}
      - {expr: *firing, eval_time: 119m, exp_samples: *lost}
      - {expr: ALERTS, eval_time: 130m, exp_samples: []}
