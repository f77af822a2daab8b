# 959. The alert "every write fails" fires when one gateway dies

**Found by** an independent model tester, on real processes.

**How it showed.** The alert "every write fails" fires when one gateway dies.

**Cause,** by reading. Every scrape goes through one gateway, and the alert takes an absent metric for a missing leader.

**Open.** No fix has been tried yet.

**Test.** `monitoring_no_leader_alert_fires_with_leader`, which is expected to fail.
