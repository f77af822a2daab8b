# 1462. `load` dropped the delete of an id that was a tombstone in the base

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** Both homes relisted a deleted id, and only the old one deleted it again. `load` exited with 0, and the listing stayed.

**Cause.** The merge took any two tombstones for one state, so the row counted as already recovered.

**Fix.** A row is part of the base only if its version is no higher. This one is named.

**Test.** `RowMergeTest.namesALaterDeleteOfAnIdThatWasATombstoneInTheBase`.

**Cost.** None.
