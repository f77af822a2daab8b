# 1480. A change that was reverted between two exports stayed at home

**Found by** an independent model, by reading. A unit test confirmed it.

**How it shows.** A first `recover` or `load` repeats a new alias. A region then reconnects with a longer history, which has removed that alias. The second run exits with 0, and the alias stays.

**Cause.** A lost change is a difference between the backup and the end of the export. The longer export has none.

**First fix.** The index's change positions show an alias or a setting that the lost history has changed and changed back. `recover` reverts such an alias. It names such a setting, and `load` names both, with exit code 1 (`CatalogRecoveryTest.revertsTheAliasesOfAnEarlierExport` and `namesASettingThatWasRevertedAfterAnEarlierExport`; `ExportTargetTest.namesAnAliasThatWasRevertedAfterAnEarlierExport`).

**Cost.** If the lost history has reverted a change, and the restored home has made one of its own there, that is now named too.

**Second fix.** Cluster settings have no positions, and an index that was created and purged is at neither end of the longer history. So the hold records what each merge has taken (`MergedChanges`): the lost settings and the ids of the copied indexes, each with the lost catalog's position.
A later export whose history contains that position is also compared with this record.

| after the first export | `recover` and `load` |
| --- | --- |
| A cluster setting was reverted or changed again. | They repeat that, or name it if home has changed the setting itself. |
| A new index was purged. | They purge home's copy, and the hold no longer awaits its export. An export by hand lists the lost history's index ids for that. |
| A layout was reverted. | `recover` names it. |

**Rejected.** Fetching the earlier catalog from the relays: `load` has only the file. Comparing bare positions: an export of another lost history would then purge the first one's index.

**Cost.** One optional component in the hold, and one in an export's first line. A file of an earlier build purges nothing.

**Tests.** `CatalogRecoveryTest.revertsTheClusterSettingOfAnEarlierExport`, `purgesTheCopyOfAnEarlierExportAndAwaitsNoExportOfIt` and `namesALayoutThatWasRevertedAfterAnEarlierExport`; `RecoveryPlanTest.addsOnlyTheCopiesThatALongerHistoryHasPurgedToTheBase`.
On real processes with three regions, a first `load` repeated a setting and created an index; `recover`, and in a second run `load`, then reverted both.
