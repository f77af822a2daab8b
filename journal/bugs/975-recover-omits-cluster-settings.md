# 975. `recover` reverted cluster settings without a message

**Found by** an independent model tester of the recovery leads, on real processes.

**How it showed.** `index.replicas_by_region` was raised after the backup. After `recover`, the region had one copy less.

**Cause.** No export had `Catalog.settings`.

**Fix.** [Home merges the survivor's catalog](../catalog-recovery.md), with each setting that home has not changed since. Any other is named, and the hold stays. Changes of members are named after the re-seed, with exit code 1.

**Test.** `CatalogRecoveryTest.repeatsClusterSettingsAndTheClusterVersion`; `RecoveryPlanTest`.

**Cost.** `recover` exits with 1 after a change of members that the backup lacks, although every write is recovered.
