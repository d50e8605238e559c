# Scrapes every replica of every site. Paths are relative to this file. Beside it go alerts.yml,
# any one site's auditor/ directory, and targets/, which `custody federation targets` writes.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: custody
    scheme: https
    # A target has the label `site` too, so that a site that is wholly down still has a name.
    honor_labels: true
    tls_config:
      ca_file: targets/authorities.pem
      cert_file: auditor/tls.crt
      key_file: auditor/tls.key
    file_sd_configs:
      - files: [targets/targets.json]
