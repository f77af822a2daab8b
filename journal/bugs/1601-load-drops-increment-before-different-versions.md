# 1601. `load` dropped an equal increment if the homes' external versions differed

**Found by** an independent model tester of the merge, on real processes. The fix of [1461](1461-load-drops-equal-increment.md) had missed it.

**How it showed.** Each home incremented a counter. They then got the same price, the old home with version 11 and the new one with 12. `load` exited with 0, and the counter lacked one increment.

**Cause.** `RowMerge.mergePuts` took a row with home's source and a lower external version for superseded, before the check of equal numbers.

**Fix.** That case has the same check as equal external versions: it names each equal number, unless home's log shows that only versioned writes have changed it.

**Test.** `DocumentHistoryTest.namesAnEqualIncrementBeforeDifferentExternalVersions`.

**Cost.** If home's log lacks a write to such a document, each changed number is named.
