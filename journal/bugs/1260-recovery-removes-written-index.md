# 1260. During a late write hold, a recovery deleted an index that clients had written since

**Found by** a model, reading the fix of [299](299-write-after-lost-disks-revives-document.md) while it fixed [898](898-recover-omits-deleted-indexes.md). It was not run on real processes, and is in no release.

**How it shows.** Home's disks are rolled back to before the deletion of an index, while the region that knows it is cut off. Clients write to that index. The region returns, the hold begins, and `recover` repeats the deletion or the purge.

**Cause.** `CatalogRecovery` assumes that only exports have written since the loss. That holds after a restore, but a hold without a backup can now begin days later.

**Fix.** In such a hold, the commands omit each index that would lose its name or an alias, and has a write after the shared position. The final comparison names it, with exit code 1.

**Test.** `ExportTargetTest.doesNotPurgeAnIndexThatClientsWroteBeforeALateHold`.

**Cost.** One scan of each such index.
