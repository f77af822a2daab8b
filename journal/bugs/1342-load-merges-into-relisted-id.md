# 1342. `load` merged a deleted listing's sale into the new listing with its id

**Found by** an independent model tester of restore, on real processes. The fix of [905](905-two-homes-lose-saved-update.md) caused it, and it is in no release.

**How it showed.** With `allow_recreate`, one home sold a bicycle. The other deleted it, and listed a sofa under its id. After `load`, which exited with 0, the sofa was sold.

**Cause.** The merge saw a delete only if it was the last state. A delete and a creation looked like an update. Deletes also counted as final if the old home had set `allow_recreate` and reset it, with the same result.

**Fix.** Unless deletes were final in both histories, each side must provably descend from the base: it is one version later, or it has the backup's `contentSeqNo`. Otherwise `load` writes nothing, names the row, and exits with 1.

**Test.** `RowMergeTest.doesNotMergeWithADocumentThatMayBeRecreated`, `ExportTargetTest.expectsRelistingsButKeepsDeletesFinalIfTheFormerHomeHasResetAllowRecreate`.

**Cost.** With `allow_recreate`, a document that one side has written twice, or whose external version has jumped, is named instead of merged. No record has the position of its creation, which would be exact.

**A regression of the first fix.** If the exported history had set and reset `allow_recreate`, its deletes also stopped winning over home's later updates, which undid a part of 299. `BackupIT` failed on that in CI, and is unchanged.
That condition now applies only to the merge (`isRecreationExcluded`), where `LogNodeExportTest.mergesAPossibleRelistingOnlyIfTheFormerHomeNeverAllowedRecreation` demands it of the merged row.

**Later,** the [replay of home's log](../merging-two-homes.md) made home's side exact (`DocumentHistoryTest.doesNotMergeIntoARecreatedDocument`). The rule of one version still applies to the row.
