# 944. A node whose disk has failed is never replaced

**Found by** an independent model tester, on real processes.

**How it showed.** A node whose disk has failed is never replaced.

**Cause,** by reading. `ReadinessMonitor.isDown` counts only missing heartbeats and reports.

**Open.** No fix has been tried yet.

**Test.** `homelog_failed_disk_is_never_replaced`, which is expected to fail.
