# 93. Health is yellow while a shard cannot answer

**Found by** an independent model tester of regions.

**How it showed.** An only copy was wiped and restored during another index's catch-up. Its reads got 503, and health counted it as active.

**Cause.** Health asked whether the replica's newest tick had reached the point. This replica had only later ticks. The count of second copies had the same mistake.

**Fix.** A shard is available if a replica holds the point, or is just about to. If the relay's status shows no such replica, the gateway reads the shards, and that result decides.

**Tests.** `ShardHealthTest`, and `region_health_yellow_with_unreadable_shard.py`.

**Cost.** A health request can take 1 s longer while a shard seems unavailable.
