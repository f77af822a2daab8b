# 951. Scrolls, points in time and writes by query get 503 while a shard moves

**Found by** an independent model tester, on real processes.

**How it showed.** Scrolls, points in time and writes by query get 503 while a shard moves.

**Cause,** by reading. `PointInTime.openSession` calls only the nodes of the planned placement.

**Open.** No fix has been tried yet.

**Test.** `region_point_in_time_fails_during_move`, which is expected to fail.
