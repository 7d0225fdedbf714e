groups:
  - name: sitemirror-gateway
    rules:
      - alert: SiteMirrorRouteUnserved
        expr: |
          max by (route) (
            max_over_time(sitemirror_gateway_ready[1d]) or ALERTS{alertname="SiteMirrorRouteUnserved"}
          )
            unless max by (route) (sitemirror_gateway_ready) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway serves route {{ $labels.route }}. A gateway's /ready names the cause. If the active site is down, run sitemirror switch."

      - alert: SiteMirrorGatewayNotReady
        expr: sitemirror_gateway_ready == 0 and on (route) max by (route) (sitemirror_gateway_ready) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} does not serve route {{ $labels.route }}. Its /ready names the cause."

      - alert: SiteMirrorRouteSplit
        expr: count by (route) (max by (route, route_site) (sitemirror_gateway_site_active) == 1) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The gateways of route {{ $labels.route }} serve different sites, so groups repeat records. Restore their access to all sites."

      - alert: SiteMirrorGatewayProblem
        expr: max by (route, kind) (sitemirror_gateway_problems) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A gateway of route {{ $labels.route }} reports {{ $labels.kind }}. Its /status names the cause and the fix."
