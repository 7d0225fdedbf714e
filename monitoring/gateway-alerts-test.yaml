# promtool test rules monitoring/gateway-alerts-test.yaml
rule_files: [gateway-alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a completed switch raises nothing
    interval: 1m
    input_series:
      - {series: 'sitemirror_gateway_ready{route="shop",instance="a"}', values: 1+0x20}
      - {series: 'sitemirror_gateway_site_active{route="shop",instance="a",route_site="north"}', values: 1+0x5 0+0x14}
      - {series: 'sitemirror_gateway_site_active{route="shop",instance="a",route_site="east"}', values: 0+0x5 1+0x14}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}

  - name: a gateway that is cut off with a dark site
    interval: 1m
    input_series:
      - {series: 'sitemirror_gateway_ready{route="shop",instance="a"}', values: 1+0x20}
      - {series: 'sitemirror_gateway_ready{route="shop",instance="b"}', values: 0+0x20}
      - {series: 'sitemirror_gateway_site_active{route="shop",instance="a",route_site="east"}', values: 1+0x20}
      - {series: 'sitemirror_gateway_site_active{route="shop",instance="b",route_site="north"}', values: 1+0x20}
      - {series: 'sitemirror_gateway_problems{route="shop",instance="b",kind="site_unreachable"}', values: 3+0x20}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SiteMirrorGatewayNotReady"}', value: 1}
          - {labels: '{alertname="SiteMirrorRouteSplit"}', value: 1}
          - {labels: '{alertname="SiteMirrorGatewayProblem"}', value: 1}

  - name: routes whose gateways are not ready, or have disappeared
    interval: 1m
    input_series:
      - {series: 'sitemirror_gateway_ready{route="shop",instance="a"}', values: 1 0+0x19}
      - {series: 'sitemirror_gateway_ready{route="billing",instance="b"}', values: 1 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SiteMirrorRouteUnserved"}', value: 2}
