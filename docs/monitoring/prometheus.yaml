# Scrapes a secured cluster. For an open one, leave out scheme, tls_config and authorization.
global: { scrape_interval: 5s, evaluation_interval: 5s }
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: fermata
    scheme: https
    tls_config: { ca_file: secrets/authority.pem }
    # fermata token --dir secrets --role monitor --holder prometheus > monitor.token
    authorization: { credentials_file: monitor.token }
    static_configs:
      - targets: ["10.0.0.1:7100", "10.0.0.2:7100", "10.0.0.3:7100"]
