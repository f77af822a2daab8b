# 965. Health shows version 0.4 before that gateway accepts its features

**Found by** an independent model tester, on real processes.

**How it showed.** Health shows version 0.4 before that gateway accepts its features.

**Cause,** by reading. `HealthRoutes` reports the required version, while reads use the catalog of the read point.

**Open.** No fix has been tried yet.

**Test.** `upgrade_health_reports_version_before_reads`, which is expected to fail.
