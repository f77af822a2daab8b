# 1760. `load` drops an `external_gte` put of the old home that gave a field its earlier value

**Found by** an independent model, by reading. A model tester and the developer each reproduced it on real processes.

**How it shows.** A listing has version 10 and the price 10. The new home changes the price to 20. The cut-off old home then confirms 15, and then 10, both with version 11. `load` keeps 20, names nothing, and exits with 0.

**Cause.** [1600](1600-load-drops-reverting-write.md) takes a `_version` that is one above the base's for a single write. A put that repeats its version does not raise `_version`, so any number of them fit in. With version 10 twice, the row even equals the base.

**The first fix was partial.** It covered only a row that differs from the base under the base's `_version`. It missed three rows: one at the next version, one after an unversioned write that followed the puts, and one that equals the base. `load` skipped the last before the merge, because an export also has the rows that `recover` has already loaded.

**Fix.** `_version` proves a single write only if neither the base's last write nor the row's had an external version (`RowMerge.admitsRepeatedVersion`). Otherwise `load` names each field that only home has changed, and merges the others. A row of a log node now has its `_seq_no`, and a versioned row counts as the base only if that does not exceed the base's position. A row without one, as of a region or an earlier file, takes its export's watermark, which can only name more.

**Cost.** `load` names harmless rows too. If the old home has sold a listing whose last write had a version, which includes a row of a plain `load`, the sale is merged beside home's counter, but `load` names the counter and exits with 1. Documents that only one home has written are not named. A row grows by its `_seq_no`.

| option | why not |
| --- | --- |
| Name each versioned row that equals the base, without positions | It names every listing that a feed wrote between the backup and the cut, and that home has changed since. |
| Export the position of the last put, and trust a row with only attribute updates | Home stores a put that changes only attributes as such an update. |
| Export the position of each row's last two writes | Not tried. It would name fewer rows, but the export must then read the node's channel log too, and a truncated log still needs this rule. |

**Tests.** `DocumentHistoryTest.namesAFieldThatARepeatedVersionMayHaveChangedBack` and `namesAFieldThatARepeatedFirstExternalVersionMayHaveChangedBack`, `LogNodeExportTest.namesAVersionedRowThatEqualsTheBaseUnlessTheRecoveryHasLoadedIt`, and `operator_load_drops_repeated_version`.
