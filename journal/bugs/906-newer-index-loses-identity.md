# 906. An index that was newer than the backup lost its identity

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The export of a fenced log node was loaded after `recover`. Its delete lost against a counter update. After either home had deleted and created the index again, the load merged two indexes, with exit code 0.

**Cause.** `load` created the index under a new id, and nothing recorded the exported one.

**Fix.** [Home merges the survivor's catalog](../catalog-recovery.md), so the index keeps its id. `load` refuses the export of a copy that home has deleted since, and replaces a copy that the export's history has deleted.

**Test.** `CatalogRecoveryTest.keepsTheIdAndTheIndexingVersionOfEachIndex`; `ExportTargetTest.refusesTheExportOfACopyThatHomeHasDeleted`.

**Cost.** That of [898](898-recover-omits-deleted-indexes.md).

**What remains.** Once home has purged its copy, or if a client created the index before `recover` did, the rows go into home's index of that name.
