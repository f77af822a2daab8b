# 906. An index that was newer than the backup lost its identity

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The export of a fenced log node was loaded after `recover`. Its delete lost against a counter update. After either home had deleted and created the index again, the load merged two indexes, with exit code 0.

**Cause.** `load` created the index under a new id, and nothing recorded the exported one.

**Fix.** [Home merges the survivor's catalog](../catalog-recovery.md), so the index keeps its id. `load` refuses the export of a copy that home has deleted since, and replaces a copy that the export's history has deleted.

**Test.** `CatalogRecoveryTest.keepsTheIdAndTheIndexingVersionOfEachIndex`; `ExportTargetTest.refusesTheExportOfACopyThatHomeHasDeleted`.

**Cost.** That of [898](898-recover-omits-deleted-indexes.md).

**The remainder, fixed later.** Once home had purged its copy, or if a client had created the index before `recover` did, the rows still went into home's index of that name. Home now records through which position it has loaded the lost history (`CompletedRecovery`). It has had every index up to there, so `load` refuses one that is gone. An index that a client created during the hold stands for the lost one of its name, whose deletes are then final, and a successor replaces it. Three tests of `ExportTargetTest` show this.

Two indexes that each home has created under one name after the recovery are still merged. Neither has a deleted document of the other.
