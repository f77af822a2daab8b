# 1421. An ICU set of 19 characters exhausted the leader's heap

**Found by** an independent model tester of the core, on real processes. It is a remainder of 938.

**How it showed.** An index with the `unicode_set_filter` `[{aaaaaa}-{zzzzzz}]` got 503 after 30 s, and the leader later ran out of heap.

**Cause.** ICU expands a range of strings to all of its 309 million members. The step limit charged one lookup for it.

**Fix.** A set in a new or changed definition, in the id of a transform or in `_analyze` gets 400 if it has such a range. A stored definition still opens.

**Cost.** A small range is refused too, and must be removed before its definition can change. A normalizer's filter uses only code points.

**Test.** `AnalysisComponentsTest.refusesARangeOfStringsInANewSet`.
