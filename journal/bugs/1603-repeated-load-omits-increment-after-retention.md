# 1603. A repeated load no longer named a missing increment that home's log had dropped

**Found by** an independent model tester of the merge, on real processes. The fix of [1401](1401-repeated-load-omits-increment.md) had missed it.

**How it showed.** The old home set a price, and both homes incremented a counter. Home's log then dropped its increment. The first load merged the price and named the counter. The second exited with 0.

**Cause.** `DocumentHistory.findEarlierMerge` could not reproduce the first merge without the increment. The marked put had the row's source, so it counted as a load without a conflict.

**Fix.** It counts as such only if it has the row's own version, which no merge has, or if the replay is complete. Otherwise it counts as a client's write, and the equal numbers are named.

**Test.** `DocumentHistoryTest.namesEqualNumbersAgainIfTheLogLacksTheWriteBeforeAMerge`.

**Cost.** After the log's retention, a repeated load also names the numbers that the first one has merged.
