# Scrapes every replica of every site. Paths are relative to this file. Beside it go alerts.yml,
# any one site's auditor/ directory, and targets/, which `custody federation targets` writes.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: custody
    scheme: https
    # The label `site` is the target's, so that no site speaks for another and one that is down has a name.
    metric_relabel_configs:
      - {action: labeldrop, regex: exported_site}
    tls_config:
      ca_file: targets/authorities.pem
      cert_file: auditor/tls.crt
      key_file: auditor/tls.key
    file_sd_configs:
      - files: [targets/targets.json]
