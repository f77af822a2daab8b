# 1401. After a partial merge, a repeated load no longer named a missing increment

**Found by** an independent model tester of restore, by reading, and reproduced on real processes. The fix of [905](905-two-homes-lose-saved-update.md) caused it, and it is in no release.

**How it showed.** Both homes incremented a counter, and the old one also sold the listing. The first load merged the sale and named the counter. The second exited with 0, although the increment was still missing.

**Cause.** A repeated load took all equal numbers for the first load's own writes.

**First fix.** It did so only if the document was exactly the row. That also named numbers which the first load had merged. And if the first load was interrupted before a row, and a client then made exactly that row's increment, the second load took the document for the saved row.

**Fix.** A load [finds its own writes](../merging-two-homes.md) in home's log, by their mark, and repeats the result that it had then.

**Test.** `DocumentHistoryTest.namesEqualNumbersAgainAfterAPartialMerge` and `distinguishesTheLoadedRowFromAnEqualIncrementOfAClient`.

**Cost.** One bit in a put's header, from cluster version 0.5.
