# 85. One hung disk stops the whole region's catch-up

**Found by** an independent model tester of regions.

**How it showed.** With the volume of either replica frozen, a region stayed at its old watermark for all 75 s observed, and health did not name the node.

**Cause.** The node's event loop kept reporting. Its peer left the backfill to it, or the point waited for it as the second copy.

**Fix.** An index node already stores its served position every second. That write now has its own thread, is repeated every 5 s when idle, and has a timeout of 10 s. Until it returns,
the node's reports say that it is not live, so every rule that handles a dead node applies.

**Tests.** `ReadAvailabilityTest.catchesUpWithoutANodeWhoseDiskHangs`, for which the simulation has learnt hung disks, and `region_hung_disk_stalls_catch_up.py`.

**Cost.** One sync every 5 s on an idle node. A disk that needs over 10 s for one sync counts as hung.

**Rejected.** A timeout on each wait: a backfill can rightly stand still for minutes, for a slow link or for searches, and each later wait would need its own.
