# 197. A region that returns during a pause of the writers slows them

**Found by** an independent model tester of the fix of [78](078-flow-control-turned-off.md), which caused it. No release has it.

**How it showed.** A region returned with a long backlog while the writers paused. They then saved 494 of their 600 writes/s, and 8% got 429.

**Cause.** A recovering region limited writes to the rate of the 6 s before its return, however far behind it was.

**Fix.** That limit applies only to a backlog under 6 s, which may be a saturated region's. During a longer catch-up the baseline follows the write rate.

**Tests.** `FlowControlTest.doesNotSlowWritersThatWereIdleWhenTheRegionReturned`, and `flow_recovering_region_limits_writers.py`.

**Cost.** A bulk load is unlimited for the first 12 s of such a catch-up, as in 0.2.0.
