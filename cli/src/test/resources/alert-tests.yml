rule_files:
  - ../../../../examples/prometheus/alerts.yml
evaluation_interval: 10s
tests:
  - name: the only scraped gateway is down
    interval: 10s
    input_series:
      - {series: 'up{job="tidemark", region="us", instance="us-1"}', values: "0x10"}
    promql_expr_test:
      - expr: ALERTS{severity="critical"}
        eval_time: 50s
        exp_samples:
          - {labels: 'ALERTS{alertname="TidemarkRegionNotScraped", alertstate="firing", region="us", severity="critical"}', value: 1}
  - name: the region of the leader is not scraped, and a follower elsewhere is
    interval: 10s
    input_series:
      - {series: 'up{job="tidemark", region="us", instance="us-1"}', values: "0x10"}
      - {series: 'up{job="tidemark", region="eu", instance="eu-1"}', values: "1x10"}
      - {series: 'tidemark_home_leader{instance="eu-1"}', values: "0x10"}
    promql_expr_test:
      - expr: ALERTS{alertname="TidemarkNoLeader"}
        eval_time: 50s
        exp_samples: []
  - name: every log node is down, and a gateway runs
    interval: 10s
    input_series:
      - {series: 'up{job="tidemark", region="us", instance="us-1"}', values: "0x10"}
      - {series: 'up{job="tidemark", region="us", instance="us-4"}', values: "1x10"}
    promql_expr_test:
      - expr: ALERTS{severity="critical"}
        eval_time: 50s
        exp_samples:
          - {labels: 'ALERTS{alertname="TidemarkNoLeader", alertstate="firing", severity="critical"}', value: 1}
  - name: a follower runs without a leader
    interval: 10s
    input_series:
      - {series: 'up{job="tidemark", region="us", instance="us-1"}', values: "1x10"}
      - {series: 'tidemark_home_leader{instance="us-1"}', values: "0x10"}
    promql_expr_test:
      - expr: ALERTS{severity="critical"}
        eval_time: 50s
        exp_samples:
          - {labels: 'ALERTS{alertname="TidemarkNoLeader", alertstate="firing", severity="critical"}', value: 1}
  - name: the service discovery of home has never succeeded
    interval: 10s
    input_series:
      - {series: 'up{job="tidemark", region="eu", instance="eu-1"}', values: "1x10"}
      - {series: 'tidemark_cluster_region{region="eu", peer_region="us"}', values: "1x10"}
      - {series: 'tidemark_cluster_region{region="eu", peer_region="eu"}', values: "1x10"}
    promql_expr_test:
      - expr: ALERTS{severity="critical"}
        eval_time: 50s
        exp_samples:
          - {labels: 'ALERTS{alertname="TidemarkRegionNotScraped", alertstate="firing", region="us", severity="critical"}', value: 1}
  - name: a region without targets has been removed, and no node leads
    interval: 10s
    input_series:
      - {series: 'up{job="tidemark", region="eu", instance="eu-1"}', values: "1x10"}
      - {series: 'tidemark_cluster_region{region="eu", peer_region="eu"}', values: "1x10"}
      - {series: 'tidemark_cluster_region{region="eu", peer_region="us"}', values: "1 stale"}
    promql_expr_test:
      - expr: ALERTS{severity="critical"}
        eval_time: 50s
        exp_samples:
          - {labels: 'ALERTS{alertname="TidemarkNoLeader", alertstate="firing", severity="critical"}', value: 1}
  - name: the service discovery of home has never succeeded, at the default scrape_interval
    interval: 1m
    input_series:
      - {series: 'up{job="tidemark", region="eu", instance="eu-1"}', values: "1x3"}
      - {series: 'tidemark_cluster_region{region="eu", peer_region="us"}', values: "1x3"}
      - {series: 'tidemark_transport_sent_bytes_total{region="eu", peer_region="us"}', values: "0+100x3"}
    promql_expr_test:
      - expr: ALERTS{severity="critical"}
        eval_time: 110s
        exp_samples:
          - {labels: 'ALERTS{alertname="TidemarkRegionNotScraped", alertstate="firing", region="us", severity="critical"}', value: 1}
