# 247. A local rebuild ignores a moved only copy, and reads from home

**Found by** a model reader, as a lead.

**How it showed.** An only copy had been moved to a node that was down, and still served from its old node. A rebuild with `source: local` fetched that shard over the WAN.

**Cause.** `LocalChunkSource` asked only the nodes of the latest placement.

**Fix.** It asks every node that reports a following replica of the shard.

**Tests.** `RebuildRecoveryTest.localRebuildReadsAMovedReplicaWhoseSuccessorIsDown`; the script `rebuild_ignores_moved_copy`.

**Cost.** None known.
