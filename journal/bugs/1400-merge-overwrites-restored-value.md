# 1400. `load` overwrites a field that home has changed and changed back

**Found by** an independent model tester of restore, by reading, and reproduced on real processes. The fix of [905](905-two-homes-lose-saved-update.md) caused it.

**How it shows.** The cut-off old home changes a price from 10 to 15. The new home then changes it to 20, and back to 10. `load` sets it to 15, and does not name the row.

**Cause.** The merge compares three states, in which a restored value equals one that nobody has written.

**Partial fix.** If home has the base's source two or more versions later, `load` writes nothing and names the row (`RowMergeTest.keepsADocumentThatHomeHasChangedBack`). The cost is that it also names a document that a feed has sent twice without a change.

**Open.** If home has also changed another field, such as a counter, the old home's value still wins silently.

| option | why not |
| --- | --- |
| Name every document that home has written twice | Two views would reject a sale, which is 905 again. |
| Read the patch of home's attribute updates | It has the restored fields, but only attributes, and only since the last other write. |
| Read the document's writes from home's log | It is exact within the log's retention. Not tried, and the next thing to try. |

**Test.** `RowMergeTest.keepsAFieldThatHomeHasChangedBackBesideAnotherChange`, which is expected to fail.
