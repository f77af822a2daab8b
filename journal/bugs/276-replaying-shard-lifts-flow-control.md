# 276. One replaying shard lifted flow control for every other index of its region

**Found by** a model reader of the fix of [197](197-recovering-region-limits-writers.md), and reproduced by a model fixer.

**How it showed.** The only copy of one index replayed after the loss of its disk. A bulk load into another index then had 10.2 s of lag.

**Cause.** A region's backlog is that of its slowest shard. The replay made the region count as recovering from an outage, which limits nothing, although the read point had passed that shard
to keep the other indexes current.

**Fix.** A second limit follows the link and the shards that the read point has not passed. It applies while it is current or saturated and the region's own limit is neither.

**Tests.** `FlowControlTest.limitsABulkLoadWhileTheOnlyCopyOfAnotherIndexReplaysBehindThePoint`: 9.9 s before, and under 2.5 s now. `flow_replaying_shard_lifts_limit.py`.

**Cost.** During such a replay, writers wait for the region's other shards, as they do without it.
