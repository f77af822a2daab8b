# 951. Scrolls, points in time and writes by query got 503 while a shard moved

**Found by** an independent model tester of recorded histories, on real processes.

**How it showed.** While a shard without another working copy moved to a new node, searches got 200, and these requests 503. An open point got 404 when the move began, and `_stats` omitted the shard's documents.

**Cause.** The source of a move leaves the placement when the move begins, and serves until it ends. `PointInTime.openSession` and `StatsRoutes` called only the placed nodes.

**Fix.** A point also calls the holders that the relays report (`ReadSession.listReportedHolders`). The stats ask the other index nodes for a shard that no placed node has measured.

**Tests.** `ScrollTest.opensAndContinuesOnTheSourceOfAMove`, `StatsRoutesTest`; `region_point_in_time_fails_during_move`.

**Cost.** One more call per moving shard's source. `_cat/shards` has a further row for such a source. As the manual says, a point still ends once every replica that holds it has moved.
