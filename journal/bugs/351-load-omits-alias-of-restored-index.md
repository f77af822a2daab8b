# 351. `load` ended the write hold without the alias of a restored index

**Found by** an independent model tester, who crossed [restorable deletion](../deleted-indexes.md) with the restore of a backup.

**How it showed.** After the backup, an index was deleted, restored under another name, and given its old alias again. The recovered home repeated the deletion and the restore, as `load` demands. `load` then exited with 0 and ended the hold, but the alias named no index. A delete through a missing alias gets 404, which a feed takes for success.

**Cause.** `load` skips an alias that both the backup and the export have, because only a newer change at home could have removed it. Now the repeated deletion removes it too.

**Fix.** That rule does not apply to an index that the recovered home has restored. `load` names the missing alias and exits with 1, so the hold stays until the operator has added it.

**Rejected.** Adding the alias unasked: the catalog does not tell whether an operator removed it before the deletion.

**Tests.** `BackupIT.holdsWritesUntilEveryExportIsLoaded`.

**Cost.** One more manual step in that recovery.
