# 1742. `load` dropped the higher external version of an id that both homes had created alike

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The new home created a source with version 5, and the old home the same source with version 7. After `load`, a delayed put with version 6 replaced it.

**Cause.** Without a base, the merge compared only the sources.

**Fix.** It writes the row's external version if that is higher, as it does with a base.

**Cost.** One more write for such a row.

**Test.** `RowMergeTest.keepsTheHigherExternalVersionOfAnIdThatBothHomesCreatedAlike`.
