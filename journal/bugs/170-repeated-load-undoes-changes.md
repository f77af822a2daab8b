# 170. Repeating the load of an export undid later changes of aliases and settings

**Found by** a model fixer, from a lead of an independent model tester.

**How it showed.** After a first load, an alias was moved and a setting reverted. A second load took both back, and exited with 0.

**Cause.** `load` applied every difference between the backup and the export, whatever home had.

**Fix.** The catalog records the position of the last change of each alias and setting (`ChangePositions`). `load` changes only what still has the backup's value and has not
changed after the shared position, which is the rule for documents too. It names what it has kept, and exits with 1.

**Tests.** `BackupIT`, `CatalogChangeResendTest.recordsThePositionOfAChangeBackToAnEarlierValue`; the scripts `operator_load_after_later_changes`, also with `--no-rows`, and
`operator_load_undoes_reverted_changes`. The last also shows that swapped aliases and an export against a backup of the recovered home load correctly.

**Cost.** One component of the catalog, which 0.2.0 drops. An index remembers 128 aliases; after more changes than that since the recovery, `load` leaves every alias to the operator.

**Tried in vain.** The first fix inferred an earlier load from rows that were all no-ops. An export without rows leaves no such trace, a load that was killed after its last row
could never move its aliases, and a change that was reverted before the first load was still undone.
