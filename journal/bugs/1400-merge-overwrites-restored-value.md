# 1400. `load` overwrites a field that home has changed and changed back

**Found by** an independent model tester of restore, by reading, and reproduced on real processes. The fix of [905](905-two-homes-lose-saved-update.md) caused it.

**How it shows.** The cut-off old home changes a price from 10 to 15. The new home then changes it to 20, and back to 10. `load` sets it to 15, and does not name the row.

**Cause.** The merge compares three states, in which a restored value equals one that nobody has written.

**First attempt.** `load` named a document that had the base's source two or more versions later. That missed the case in which home had also changed another field, and it named a document that a feed had sent twice.

**Fix.** `load` [replays the document's writes](../merging-two-homes.md) from home's log. A field that any of them has changed is a conflict. If the log lacks one, nothing is merged, and the row is named.

| option | why not |
| --- | --- |
| Name every document that home has written twice | Two views would reject a sale, which is 905 again. |
| Read the patch of home's attribute updates | It has the restored fields, but only attributes, and only since the last other write. |

**Test.** `DocumentHistoryTest.keepsAFieldThatHomeHasChangedBackBesideAnotherChange`; `BackupIT.recoversTheWritesAfterABackupInOneCommand`.

**Cost.** A merge reads home's log since the recovery. After that log's retention, a document that home has written twice is named instead of merged.
