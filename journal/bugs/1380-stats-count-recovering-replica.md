# 1380. `_stats` counted a replica that was still replaying, with every shard successful

**Found by** an independent model tester of the fix of [951](951-point-in-time-fails-during-move.md), on real processes.

**How it showed.** While a shard of a static index moved to an added node, `_count` was 80,000, and `_stats` had 60,039 with 4 of 4 shards successful. `_cat/shards` showed the target as `p STARTED`.

**Cause.** An index node measures the newest tick of a replica, from its first replayed tick on. The gateway took the first answer as the primary, so it never asked the source of the move.

**Fix.** `ShardStatsRequest` has the position of the read point, and each answer says whether the replica is before it (`lagging`), and whether it has reached no read point yet (`recovering`). A lagging replica is never the primary. It is `INITIALIZING` if it is also recovering, or if no placed replica is current. Then the gateway asks the other nodes, and accepts only a current copy.

**Rejected.** Omitting every replica before the read point. The point waits only for a shard's best replica, so under writes a healthy second replica would alternate between `STARTED` and `INITIALIZING`.

**Tests.** `StatsRoutesTest` covers the gateway's rule. The flags of the index node were checked only on real processes, by polling `_stats` during `cluster add`. The wrong answers lasted under 2 s, and one of two runs without the fix missed them.

**Cost.** Three new components of messages, which release 0.4.0 ignores. Its gateways and index nodes keep the old behaviour during a rolling upgrade.
