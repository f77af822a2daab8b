# 947. The loss of home can take over 3 s

**Found by** an independent model tester, on real processes.

**How it showed.** The loss of home can take over 3 s. The control has failed too, at 3.5 s and 50% CPU.

**Cause,** by reading. The election slots of two regions overlap, and a retry is spread over a quarter of the timeout.

**Open.** No fix has been tried yet.

**Test.** `homelog_split_votes_delay_failover`, which is expected to fail.
