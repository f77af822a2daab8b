# 944. A node whose disk had failed was never replaced

**Found by** an independent model tester of the log and its membership, on real processes.

**How it showed.** A node's file system returned EIO, and its process kept running. Long after `placement.replace_after` it had both votes and its replica, and the death of one further node stopped writes and reads.

**Cause.** `ReadinessMonitor.isDown` counted only missing heartbeats and reports. A node that answers but is not ready was taken for one that catches up.

**Fix.** Each role with files syncs a temporary file every 2 s (`DiskProbe`). A failure, a write of over 10 s, or under 8 MB of free space is reported with its readiness or its replicas, and the relays count the node as down.
Deriving that from the roles' own errors was rejected: a node has none once its duties have moved, so it would get them back, and lose them again.
The first attempt moved only the votes: `ShardBalancer` took every node that reports its replicas for one that is up. The script showed that.

**Tests.** `FailedDiskTest`, `DiskProbeTest`, `ZonePlacementTest`; `homelog_failed_disk_is_never_replaced`.

**Cost.** One synced write of 4 kB per role every 2 s. Two new message components, which an older build omits. Health is yellow while a disk has under 8 MB free, even if the node still works.

**Not covered.** The simulation has no probe, so its failed disks do not make a node lost. A disk that fails only for some files passes the probe.
