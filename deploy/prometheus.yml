# Scrapes each node's TLS listener. docs/monitoring.md says how to create the token.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: piton
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: /etc/prometheus/piton-ca.pem}
    authorization: {credentials_file: /etc/prometheus/piton-token}
    static_configs:
      - targets: ["store-0.example.com:7443", "central-0.example.com:7442", "region-0.example.com:7441"]
