# 1466. `recover` accepted a newer backup than the restored one, and a purged index returned

**Found by** an independent model tester of the operator's tools, on real processes. It is [1241](1241-recover-accepts-older-backup.md) in the other direction.

**How it showed.** An index was purged and a cluster setting changed between two backups, and the relays' logs expired. Home was restored from the first. `recover --backup SECOND --allow-missing-deletes` exited with 0, the index was live, and the setting was gone.

**Cause.** If the logs lack the catalog at the shared position, the given backup's catalog replaces it. That one already had both changes, so they did not count as lost.

**Fix.** The backup must have the same writes of the lost history as home (`SurvivingHistory.requireBackupOfHome`). The restored backup has, and so has a new backup of home, which a recovery without a restore uses. `recover` always checks that, and `export` whenever it needs the backup's catalog.
While home is down, `export` cannot check. `load` already refused a file that begins after the shared position, except that of a whole index. During a hold it now refuses that too, because its catalog changes begin too late.

**Test.** `BackupSelectionTest`; `ExportTargetTest.refusesToEndAHoldWithTheCatalogChangesAfterANewerBackup`.

**Cost.** `recover` refuses another backup even where the logs would have made it sufficient.
