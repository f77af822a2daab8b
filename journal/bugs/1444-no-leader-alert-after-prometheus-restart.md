# 1444. "Every write fails" fired beside a leader, if Prometheus started while home's gateway was down

**Found by** an independent model tester of clients, with Prometheus 2.42. It is a remainder of [959](959-no-leader-alert-fires-with-leader.md).

**How it showed.** Only `TidemarkNoLeader` fired, while home saved writes. Any other region in that state was unmonitored without an alert.

**Cause.** A failed service discovery yields no target, so the region had no series `up`, and the rules did not know that it exists.

**Fix.** `TidemarkRegionNotScraped` also fires for a region that has no `up`, and to which a scraped node has sent bytes within a minute. `TidemarkNoLeader` is silent while that alert is pending or fires.

**Rejected.** Dropping the branch `absent(tidemark_home_leader)`, which reports that every log node is down. The leader's list of regions is absent exactly when home is not scraped.

**Cost.** A Prometheus that scrapes only some regions now reports the others, and so never reports a missing leader. The manual asks for one URL per region.

**Test.** Two more cases of `MonitoringIT.reportsAMissingLeaderOnlyIfEveryRegionIsScraped`.
