# List each node's `api` address, and run: prometheus --config.file prometheus.yml
# Only validators answer to a host name. Give any other node by its IP address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tollgate
    static_configs:
      - targets: ["v1.example.org:7001", "v2.example.org:7001", "v3.example.org:7001", "v4.example.org:7001"]
      # The witnesses, for the alert that compares their copies with the newest backup.
      - targets: ["192.0.2.1:7002", "192.0.2.2:7002", "192.0.2.3:7002", "192.0.2.4:7002"]
