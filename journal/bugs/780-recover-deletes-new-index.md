# 780. `recover` deleted an index that the recovered home had created

**Found by** [an independent model tester](../final-fix-test.md), on real processes. No release had it.

**How it showed.** Home's disks were rolled back, and an index was created before the write hold began. `recover` needs a backup, and got a new one of that home.
It deleted the index as one "which was deleted after the backup". The same happened after a restore, with a backup from during the hold. The index could be restored for 24 hours.

**Cause.** The command took the backup's position for the end of the shared history. `export` already compared the region's history with home's.

**Fix.** So does `recover`. By reading, it now also repeats the lost deletion of an index that is newer than the backup, but older than the rolled-back disks.

**Tests.** `CatalogRecoveryTest.keepsTheChangesOfHomeAndNamesEachConflict`; `operator_recover_deletes_new_index`.

**Cost.** One more request to each relay.
