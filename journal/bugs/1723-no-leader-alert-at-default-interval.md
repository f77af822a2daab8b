# 1723. "Every write fails" fired beside a leader at Prometheus's default `scrape_interval`

**Found by** an independent model tester of the fix of [1444](1444-no-leader-alert-after-prometheus-restart.md), with a real Prometheus.

**How it showed.** The manual's job had no `scrape_interval`, and so got 1m. With home's gateway down at the start, only `TidemarkNoLeader` fired, while home saved writes.

**Cause.** The rule inferred a region from `rate(transport_sent_bytes_total[1m])`, which needs two samples within a minute.

**Fix.** Every scrape lists the cluster's regions as `tidemark_cluster_region`, so one sample is enough. A `read` key may also lack the former metric ([1720](1720-log-size-reveals-hidden-value.md)).
The job in the manual and in the example has its own `scrape_interval: 10s`. The rules still need it: at 1m, Prometheus can take longer than their `for: 30s` to scrape a region or the leader for the first time.

**Cost.** If a region has no targets and has stopped, `TidemarkRegionNotScraped` now fires instead of `TidemarkNoLeader`, as for a region whose targets are down. The former rule took the end of the traffic as proof that the region has no leader, which a partition refutes.

**Tests.** The last case of `alert-tests.yml`, which `MonitoringIT` runs, and the script `monitoring_no_leader_alert_at_default_interval`.
