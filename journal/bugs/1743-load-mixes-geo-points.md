# 1743. `load` merged two geo points into one that neither home had confirmed

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The old home moved a point from (1, 1) to (2, 1), and the new home to (1, 3). `load` stored (2, 3), and exited with 0.

**Cause.** `FieldMerge` merged every object by member.

**Fix.** An object with exactly the members `lat` and `lon` is one value, like an array.

**Cost.** Two such members of an ordinary object are named together.

**Test.** The rows with `lat` in `RowMergeTest.mergesTheFieldsThatOnlyTheRowHasChanged`.
