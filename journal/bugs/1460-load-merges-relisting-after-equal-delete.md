# 1460. `load` merged a sale into a relisted id whose delete had an equal external version

**Found by** an independent model tester of the operator's tools, on real processes. It is a gap in the fix of [1342](1342-load-merges-into-relisted-id.md).

**How it showed.** One home sold a bicycle of version 10. The other deleted it with version 10 and `external_gte`, and listed a sofa with version 11. After `load`, the sofa was sold.

**Cause.** The merge assumed that a delete and a creation take two versions. An equal `external_gte` write keeps `_version`.

**Fix.** Home's side comes from [its log](../merging-two-homes.md). For the row, and across a gap of the log, one version proves descent from a versioned write only if the next write had no version (`RowMerge.isNextWrite`).

**Test.** `RowMergeTest.doesNotMergeARelistingWhoseDeleteHadAnEqualVersion`.

**Cost.** With `allow_recreate`, the old home's versioned update of a versioned document is named instead of merged.
