# 302. `wan_bytes` jumped after a change of leader

**Found by** a run on separate machines with a slow leader.

**How it showed.** `wan_bytes.live` in `GET /_replication` rose by 2 GB within 20 s, on a link that carries 0.5 GB in that time.

**Cause.** The leader added up the last report of each relay, and a relay counts from its own start. A new leader has no reports, so its sum first lacked a relay, and then
rose by all that this relay had ever received. `bench` and the dashboard took that for traffic. That this happened in the run is inferred: the leader changed then, and the test shows the same jump.
Without a leader, a gateway also gave one relay's count as the region's.

**Options.** Withholding the sum until every relay has reported would withhold it for as long as one is down. Storing it in the log would cost a record for a statistic.

**Fix.** `WanByteCounter` adds only the increase between two reports of a relay. Without a leader, the counts are `null`.

**Test.** `RegionMonitorTest`.

**Cost.** The counts restart at each election. The metric `relay_wan_bytes_total` still counts from each relay's start.
