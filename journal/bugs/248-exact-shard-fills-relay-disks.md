# 248. With a second index, a long catch-up still fills the relays' disks

**Found by** an independent model tester of the fix of 225.

**How it showed.** As [225](225-stalled-point-fills-relay-disks.md), with one more index of ten documents.

**Cause.** A shard that ends its backfill first commits next at the read point, which waits for the slowest shard. Until then it reports that it may replay
everything since. The test of 225 had only one shard.

**Fix.** A relay that cannot write its log deletes the segments beyond `channel.retention_bytes`, whatever the replicas report.

**Tests.** `SegmentLogTest.enforcesTheSizeLimitAboveTheFloorWhileWritesFail`; `readpoint_exact_shard_fills_relay_disks.py`.

**Cost.** The disk still fills first. A replica that restarts after all relays have deleted its log backfills again. If that happens in the seconds between the
point's move and its next commit, it answers nothing until home is reachable.

**Rejected.** Regular commits ahead of the point. The point may later move to a tick before such a commit, which no restart could then reopen.
