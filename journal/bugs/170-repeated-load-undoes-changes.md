# 170. Repeating the load of an export undid later changes of aliases and settings

**Found by** a model fixer, from a lead of an independent model tester.

**How it showed.** After a first load, an alias was moved and a setting reverted. A second load took both back, and exited with 0.

**Cause.** `load` applied every difference between the backup and the export, whatever home had.

**Fix.** It changes only what still has the backup's value. That value may also have been set again, so it changes nothing if an earlier load has saved every
row. It names what it has kept, and exits with 1.

**Tests.** `BackupIT`; the script `operator_load_after_later_changes`.

**Cost.** If a load is killed between its last row and its aliases, the operator must move them.

**What remains.** An export without rows, of an index that the backup has, leaves no trace. Its second load moves an alias again that was moved back.

The variant `--no-rows` shows that, and is expected to fail.
