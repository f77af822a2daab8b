# 1480. A change that was reverted between two exports stays at home

**Found by** an independent model, by reading. A unit test confirmed it; it was not run on real processes.

**How it shows.** A first `recover` or `load` repeats a new alias. A region then reconnects with a longer history, which has removed that alias. The second run exits with 0, and the alias stays.

**Cause.** A lost change is a difference between the backup and the end of the export. The longer export has none.

**Partial fix.** The index's change positions show an alias or a setting that the lost history has changed and changed back. `recover` reverts such an alias. It names such a setting, and `load` names both, with exit code 1 (`CatalogRecoveryTest.revertsTheAliasesOfAnEarlierExport` and `namesASettingThatWasRevertedAfterAnEarlierExport`; `ExportTargetTest.namesAnAliasThatWasRevertedAfterAnEarlierExport`).

**Cost.** If the lost history has reverted a change, and the restored home has made one of its own there, that is now named too.

**Open.** Cluster settings have no positions, so a reverted one stays. By reading, so does an index that the first export has, and that was purged before the end of the second. Left to try: the hold records the end of the last history that was merged, and `recover` also repeats the changes from that position's catalog, which the relays have.

**Test.** `CatalogRecoveryTest.revertsTheClusterSettingOfAnEarlierExport`, which is expected to fail.
