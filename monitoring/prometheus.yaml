# Merge this into the configuration of each site's Prometheus, so that a dark site takes no other site's alerts with it.
# Each worker reports only its own share: scrape every process, never a load balancer.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml, gateway-alerts.yaml]
scrape_configs:
  # The pods of the Helm release "sitemirror" in the namespace "default"
  - job_name: sitemirror-pods
    dns_sd_configs:
      - {names: [sitemirror-workers.default.svc.cluster.local], type: A, port: 7401}
      - {names: [sitemirror-gateway.default.svc.cluster.local], type: A, port: 7402}

  # Workers that run with `--http 0.0.0.0:7401`, and gateways with `--http 0.0.0.0:7402`
  - job_name: sitemirror-hosts
    static_configs:
      - targets: ["mirror-1.north.example:7401", "mirror-2.north.example:7401", "gateway-1.example:7402"]
