# 225. During a long catch-up the relays fill their disks, and the region never resumes

**Found by** an independent model tester of the regions.

**How it showed.** After a cut past retention, all three relay logs grew to 24 times their limit while the region backfilled. Their volumes filled, and the region
stayed at its old watermark after the backfill and the writes had ended.

**Cause.** Relays kept the log from the read point on, and that point waits throughout a backfill. On a full disk the register cannot be stored, so the
point could not move, and nothing was freed.

**Fix.** Relays keep only what the replicas report that they may replay. They recompute that on a timer, so it needs no write.

**Tests.** `ReadAvailabilityTest.enforcesRetentionWhileThePointWaitsForABackfill`; `readpoint_stalled_point_fills_relay_disks.py`. No Spin model has the relays' retention.

**Cost.** If every copy of a shard is dead or failed for longer than the retention, it now needs a backfill also where the point has waited for it.

**Rejected.** Deleting the newest segments when a write fails: relays would fill that hole from each other again.
