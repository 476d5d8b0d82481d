# Scrapes the cluster in docs/deployment.md. `veil cluster init` prints each node's address.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: veil
    static_configs:
      - targets: ["10.0.0.1:7200", "10.0.0.2:7200", "10.0.0.3:7200"] # ledger
      - targets: ["10.0.0.4:7200", "10.0.0.5:7200", "10.0.0.6:7200"] # sequencer
      - targets: ["10.0.0.12:7200", "10.0.0.13:7200"] # builder
      - targets: ["10.0.0.7:7200", "10.0.0.8:7200"] # gateway
      - targets: ["10.0.0.9:7200", "10.0.0.10:7200", "10.0.0.11:7200"] # exchange
      - targets: ["10.0.0.20:7200", "10.0.0.21:7200"] # prover
  - job_name: veil-audit
    static_configs:
      - targets: ["10.0.0.30:7299"]
