# 898. `recover` omitted what had happened to deleted indexes

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** An index was written and deleted after the backup. After `recover`, its `_restore` returned the backup's content. One that was created and deleted was missing, and a purged one was back.

**Cause.** `recover` exported only live indexes, and repeated a deletion with a bare `DELETE`.

**Fix.** [Home merges the survivor's catalog](../catalog-recovery.md), with its deleted indexes and purges. The rows of a retained index come from the relays' logs alone, and are loaded while it is live as `recovering-ID`.

**Test.** `CatalogRecoveryTest.repeatsDeletionsPurgesAndMovedNames`; `BackupIT.recoversTheWritesAfterABackupInOneCommand`.

**Cost.** An export has two encoded catalogs in its first line. A region that follows home during the hold backfills each changed index once more. A repeated purge is final at home.

**The first remainder, fixed later.** `export` and `load` by hand ended the hold with a deleted index live, or a purged one retained. Each export by hand now has the deletions, purges and cluster settings (`UnexportedChanges`), and each load during the hold repeats them through the request of `recover`. If a retained index has later writes, `load` refuses before its first change, and names `recover` and `--allow-missing-writes`. Making such an index a pending export was rejected, because every hold would then await files that the manual of 0.4.0 does not mention. `ExportTargetTest.refusesToEndAHoldWithoutTheWritesOfADeletedIndex` and `BackupIT.holdsWritesUntilEveryExportIsLoaded` show it. An export by hand reads the relays' logs once more for each such index.

**Second reading** of the fix, by an independent model. Fixed for `recover` and for loads during the hold. Not for `export --data-dir`: the fenced store had the last writes of an index that it had deleted, and no file got them. An index that it had created and deleted, or a purge of a retained one, was not even named.

**Fix of that remainder.** Each such export names every deletion and purge that home lacks (`FencedDeletions`). A retained index is exported by its name or as `recovering-ID`. Its rows load into home's copy, or into a new index `recovering-ID`, so they never mix with a successor of the same name. `load` does not delete the index, because the hold has ended and clients may use it; it names the deletion, and exits with 1. `LogNodeExportTest.exportsTheWritesOfARetainedIndex`, `namesEachDeletionAndPurgeThatHomeLacks` and `BackupIT` show it.
