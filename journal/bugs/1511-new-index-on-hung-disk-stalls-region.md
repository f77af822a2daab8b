# 1511. A new index without replicas on a hung disk stalled every index

**Found by** a model reviewer, by reading the fix of [953](953-restore-beside-hung-disk-stalls-region.md).

**How it showed.** An index with `number_of_replicas: 0` was created just after one index node's disk had hung. Other indexes lagged until that node counted as down.

**Cause.** The point waits for each shard of an index that it lacks, without a limit. With a second copy, the other replica holds the tick and ends the wait.

**Fix.** A fresh region waits 1.5 s for a new index's first tick, and then passes the shard if another index can advance. A cutover and a catch-up still wait. The choice of a point affects no answer, so no model changed.

**Cost.** A new index whose shard needs over 1.5 s to open answers 503 until then, instead of 404.

**Tests.** `CandidateSelectorTest.passesANewIndexWhoseOnlyReplicaHoldsNoTickUnlessTheRegionCatchesUp`; `readpoint_restore_beside_hung_disk_stalls_region --create`, with 1.3 s of lag in one run. Only the unit test was seen to fail without the fix.
