# 1023. `recover` dropped a rebuild whose `_source` filter every region applied

**Found by** an independent model tester of recovery, on real processes.

**How it showed.** Home's region had cut over, and the surviving region hid the field while it still backfilled. `recover` exited with 0, and the field was returned again.

**Cause.** The export had only the surviving region's active layout. A re-seed also drops a rebuild to which no region has switched, and the record of the cutover can be lost with home.

**Fix.** [Home merges the survivor's catalog](../catalog-recovery.md), and first completes each cutover whose filter is announced.

**Test.** `CatalogRecoveryTest.completesARebuildWhoseSourceFilterAlreadyApplies`.

**Cost.** Such a rebuild can no longer be aborted after the recovery.

**A wrong first attempt.** It changed the rule for every re-seed and every restore of an index. `CanaryRegionTest` showed that those know whether a cutover has happened, and rightly drop the rebuild.
