# 1401. After a partial merge, a repeated load no longer named a missing increment

**Found by** an independent model tester of restore, by reading, and reproduced on real processes. The fix of [905](905-two-homes-lose-saved-update.md) caused it, and it is in no release.

**How it showed.** Both homes incremented a counter, and the old one also sold the listing. The first load merged the sale and named the counter. The second exited with 0, although the increment was still missing.

**Cause.** A repeated load took all equal numbers for the first load's own writes.

**Fix.** It does so only if the document is exactly the row, with its version. A merge has a higher version. Other equal numbers are named, with the caveat that an earlier load may have written them.

**Test.** `RowMergeTest.namesEqualNumbersAgainAfterAPartialMerge`.

**Cost.** A repeated load also names a number that the first one has merged, and exits with 1, because the states are the same.

**Related case, by reading.** If the first load is interrupted before a row, and a client then makes exactly that row's increment, the second load takes the document for the saved row. Naming those documents would bring back the false reports of [1340](1340-second-load-reverts-later-write.md).
