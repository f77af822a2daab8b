# 959. The alert "every write fails" fires when one gateway dies

**Found by** an independent model tester, on real processes.

**How it showed.** The alert "every write fails" fires when one gateway dies.

**Cause.** Every scrape goes through one gateway, and the alert takes an absent metric for a missing leader.

**Fix.** `TidemarkNoLeader` fires only while every region has a node that is scraped. The new critical alert `TidemarkRegionNotScraped` covers the rest, and names the gateway as a possible cause.
The first also fired if only the leader's region could not be scraped, and a follower elsewhere could.

**Cost.** While a whole region is down, only the second alert fires, even if there is no leader either.

**Test.** `MonitoringIT.reportsAMissingLeaderOnlyIfEveryRegionIsScraped` runs four cases in `promtool`.
