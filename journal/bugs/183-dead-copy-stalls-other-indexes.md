# 183. After 5 s of lag, a dead only copy stops the other indexes for 45 s

**Found by** a model reader, as a lead, and shown on real processes by the model that fixed it.

**How it showed.** A region was cut off for 7 s, and the only copy of one index died. Another index was current 43.3 s after the cut had ended.

**Cause.** The fix of [bug 73](073-read-point-passes-a-restarting-shard.md) waits for a silent node in every catch-up, because a shard that is passed answers
nothing until it has caught up. After a short replay, that takes less time than the wait.

**Fix.** The point waits for a silent node only if the lag is unknown or over 45 s, or if a live replica shows that the region has passed a gap.

**Tests.** `ReadAvailabilityTest.doesNotWaitForADeadOnlyCopyAfterAShortCut`, and `readpoint_dead_copy_stalls_other_indexes.py`. To `models/point_advance.pml`,
such a region is fresh.

**Cost.** An only copy that restarts during a short catch-up answers once it has replayed up to 45 s of writes, instead of at once. In a long catch-up the wait remains,
and at most doubles the lag, unless there was a gap.
