# An example. Make the token with:
#   trunkline token --config cluster.yaml --admin --read-only --valid-for 8760h > trunkline.token
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: trunkline
    scrape_interval: 10s
    scheme: https
    authorization: {credentials_file: trunkline.token}
    static_configs:
      - targets: [east-1.example.com, west-1.example.com]
