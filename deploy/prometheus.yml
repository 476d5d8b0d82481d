# Scrapes the cluster in docs/deployment.md. Its gateways list the nodes, and either one is enough.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: veil
    http_sd_configs:
      - url: http://10.0.0.7:7200/targets
      - url: http://10.0.0.8:7200/targets
  - job_name: veil-audit
    static_configs:
      - targets: ["10.0.0.30:7299"]
  - job_name: veil-backup
    static_configs:
      - targets: ["10.0.0.30:7298"]
