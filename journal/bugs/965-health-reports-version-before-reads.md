# 965. Health shows version 0.4 before that gateway accepts its features

**Found by** an independent model tester, on real processes.

**How it showed.** Health shows version 0.4 before that gateway accepts its features.

**Cause.** `HealthRoutes` reports the required version, while reads use the catalog of the read point.

**Fix.** While only the region's read point lacks the version, such a request gets 503, which clients repeat.

**Rejected.** Reporting the version of the read point. The manual allows a downgrade until the version has risen, so health must not report it late.

**Test.** `GatewayRoleTest.asksForARetryWhileOnlyThisRegionLacksTheClusterVersion`.
