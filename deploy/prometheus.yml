# Scrapes every replica of every site. Paths are relative to this file. Beside it go alerts.yml,
# any one site's auditor/ directory, and targets/, which `custody federation targets` writes.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - &job
    job_name: custody
    scheme: https
    # The label `site` is the target's, so that no site speaks for another and one that is down has a name.
    metric_relabel_configs:
      - {action: labeldrop, regex: exported_site}
    relabel_configs:
      - &apart {action: keep, source_labels: [__apart], regex: ''}
    tls_config: &tls
      ca_file: targets/authorities.pem
      cert_file: auditor/tls.crt
      key_file: auditor/tls.key
    file_sd_configs:
      - files: [targets/targets.json]
  # Sites that share a host are scraped apart, so that none is believed at another's port. Their label `job` is custody too.
  - {<<: *job, job_name: custody-1, relabel_configs: [{<<: *apart, regex: '1'}], tls_config: {<<: *tls, ca_file: targets/authorities-1.pem}}
  - {<<: *job, job_name: custody-2, relabel_configs: [{<<: *apart, regex: '2'}], tls_config: {<<: *tls, ca_file: targets/authorities-2.pem}}
  - {<<: *job, job_name: custody-3, relabel_configs: [{<<: *apart, regex: '3'}], tls_config: {<<: *tls, ca_file: targets/authorities-3.pem}}
  - {<<: *job, job_name: custody-4, relabel_configs: [{<<: *apart, regex: '4'}], tls_config: {<<: *tls, ca_file: targets/authorities-4.pem}}
  - {<<: *job, job_name: custody-5, relabel_configs: [{<<: *apart, regex: '5'}], tls_config: {<<: *tls, ca_file: targets/authorities-5.pem}}
  - {<<: *job, job_name: custody-6, relabel_configs: [{<<: *apart, regex: '6'}], tls_config: {<<: *tls, ca_file: targets/authorities-6.pem}}
  - {<<: *job, job_name: custody-7, relabel_configs: [{<<: *apart, regex: '7'}], tls_config: {<<: *tls, ca_file: targets/authorities-7.pem}}
  - {<<: *job, job_name: custody-8, relabel_configs: [{<<: *apart, regex: '8'}], tls_config: {<<: *tls, ca_file: targets/authorities-8.pem}}
  - {<<: *job, job_name: custody-9, relabel_configs: [{<<: *apart, regex: '9'}], tls_config: {<<: *tls, ca_file: targets/authorities-9.pem}}
  - {<<: *job, job_name: custody-10, relabel_configs: [{<<: *apart, regex: '10'}], tls_config: {<<: *tls, ca_file: targets/authorities-10.pem}}
  - {<<: *job, job_name: custody-11, relabel_configs: [{<<: *apart, regex: '11'}], tls_config: {<<: *tls, ca_file: targets/authorities-11.pem}}
  - {<<: *job, job_name: custody-12, relabel_configs: [{<<: *apart, regex: '12'}], tls_config: {<<: *tls, ca_file: targets/authorities-12.pem}}
  - {<<: *job, job_name: custody-13, relabel_configs: [{<<: *apart, regex: '13'}], tls_config: {<<: *tls, ca_file: targets/authorities-13.pem}}
  - {<<: *job, job_name: custody-14, relabel_configs: [{<<: *apart, regex: '14'}], tls_config: {<<: *tls, ca_file: targets/authorities-14.pem}}
  - {<<: *job, job_name: custody-15, relabel_configs: [{<<: *apart, regex: '15'}], tls_config: {<<: *tls, ca_file: targets/authorities-15.pem}}
  - {<<: *job, job_name: custody-16, relabel_configs: [{<<: *apart, regex: '16'}], tls_config: {<<: *tls, ca_file: targets/authorities-16.pem}}
