# These rules need a scrape_interval below their shortest "for", as in prometheus.yml.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} cannot be scraped."
      # A region whose service discovery has failed since Prometheus started has no series "up". Only the other regions list it.
      - alert: TidemarkRegionNotScraped
        expr: >
          max by (region) (up{job="tidemark"}) == 0
          or absent(up{job="tidemark"})
          or (
            max by (region) (label_replace(
              max by (peer_region) (tidemark_cluster_region), "region", "$1", "peer_region", "(.*)"))
            unless on (region) up{job="tidemark"}
          )
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node of region {{ $labels.region }} can be scraped. The region, or the gateway that Prometheus uses, is down."
      # The leader may be in a region that cannot be scraped. ALERTS includes a pending alert.
      - alert: TidemarkNoLeader
        expr: >
          (max(tidemark_home_leader) == 0 or absent(tidemark_home_leader))
          unless on () ALERTS{alertname="TidemarkRegionNotScraped"}
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No log node leads, so every write fails. See docs/recovery.md."
      - alert: TidemarkRegionLagging
        expr: min by (region) (tidemark_region_lag_seconds) > 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Region {{ $labels.region }} is more than 3 s behind."
      - alert: TidemarkRegionStale
        expr: min by (region) (tidemark_region_lag_seconds) > 60
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.region }} labels its results stale. See docs/recovery.md."
      - alert: TidemarkRegionUnreachable
        expr: max by (peer_region) (tidemark_replication_state{state="unreachable"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The leader receives no report from region {{ $labels.peer_region }}."
      - alert: TidemarkHistoryMismatch
        expr: max by (region) (tidemark_relay_history_mismatch) == 1
        labels: {severity: critical}
        annotations:
          summary: "The history of home conflicts with that of region {{ $labels.region }}, which serves its old state."
      - alert: TidemarkWriteHold
        expr: max(tidemark_home_write_hold) == 1
        labels: {severity: critical}
        annotations:
          summary: "The restored home refuses writes until its exports are loaded, or until 'tidemark resume-writes'."
      - alert: TidemarkRebuildFailed
        expr: max by (index) (tidemark_rebuild_state{state="failed"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "The rebuild of index {{ $labels.index }} has failed. GET /{{ $labels.index }}/_rebuild names the cause."
      - alert: TidemarkRebuildStalled
        expr: >
          changes(tidemark_rebuild_documents_done[5m]) == 0
          and on (index, peer_region) tidemark_rebuild_state{state="building"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The rebuild of index {{ $labels.index }} makes no progress in region {{ $labels.peer_region }}."
      - alert: TidemarkRequestsFailing
        expr: >
          sum by (region) (rate(tidemark_http_requests_seconds_count{status=~"429|5.."}[5m]))
          / sum by (region) (rate(tidemark_http_requests_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the requests in region {{ $labels.region }} get 429 or 5xx."
      - alert: TidemarkReplicaFailing
        expr: increase(tidemark_index_replica_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A replica on node {{ $labels.instance }} has failed. The node's log names the cause."
      - alert: TidemarkDiskAlmostFull
        expr: disk_free_bytes{job="tidemark"} / disk_total_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The data directory of node {{ $labels.instance }} has less than 10% free."
      - alert: TidemarkCertificateExpiring
        expr: tidemark_tls_certificate_remaining_seconds < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of node {{ $labels.instance }} expires within 60 days. Run 'tidemark init --renew'."
