# 287. After a restore, one update before `load` revived a deleted document

**Found by** an independent model tester who followed the recovery procedure.

**How it showed.** A listing was deleted after the backup. A retrying counter job updated it as soon as the restored home had a leader. `load` then rejected the exported delete, and every region served the listing again.

**Cause.** A restored home accepted writes at once and resolved them against the backup's documents. `load` must keep a newer write, and cannot tell a counter update from a relisting. The docs only advised loading "preferably before writers resume".

**Fix.** `restore` puts a [write hold](../write-hold.md) into the catalog. The leader refuses all writes but an export's rows until every export is loaded, or the operator skips them.

**Tests.** `WriteHoldTest`, `BackupTest.holdsWritesUnlessTheExportsAreSkipped`, `BackupIT.holdsWritesUntilEveryExportIsLoaded`; `StoredClusterIT` for the backups of each release.

**Cost.** Writes are unavailable until the load. A restore without exports needs one more command or option.

**Not covered.** A recovery without `restore` begins no hold. For reads between the re-seed and the load, see [350](350-reseed-before-load-revives-deleted-document.md).
