# 241. After a region has replayed a jump of positions, no burst to it is bounded

**Found by** an independent model tester of the core. The jump is part of the fix of 26.

**How it showed.** A region was cut off while the log nodes restarted twice, and then caught up. Later bulk loads gave it 3.5 and 4.9 s of lag, against 1.7 s without the jump.

**Cause.** `CommitTimeline` counts each position before its first sample as one write. The region seemed to apply 10^15 writes/s, which became its capacity while it was saturated, and took about half an hour to decay.

**Fix.** A saturated region's capacity rises only as far as the rate that home has committed. A current region already had such a rule, for a backlog that ends with a backfill.

**Tests.** `CatchUpLimitTest.doesNotTakeAJumpOfPositionsForCapacity`: a limit of 1.2 × 10^15 before, and under 4,000 now. `flow_jump_inflates_region_capacity.py`.

**Cost.** A saturated region that becomes faster raises its estimate later. Not measured.
