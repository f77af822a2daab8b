global:
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidemark
    scrape_interval: 10s
    # One entry per region, with the address of its load balancer or of one gateway.
    http_sd_configs:
      - url: http://127.0.0.1:9200/_metrics/targets
