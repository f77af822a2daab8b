# 1741. `load` wrote an `external_gte` put of version 10 over home's put of version 12

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The base had version 10. The old home confirmed another price with version 10, and the new home a whole put with version 12. `load` merged that price under version 12, and exited with 0.

**Cause.** `RowMerge` took a side for versioned only if its external version exceeded the base's.

**Fix.** A side is also versioned if its last write had a version, and its source differs from the base's. The row is then named, in either direction. An unversioned write after such a put still hid it ([1830](1830-unversioned-write-hides-repeated-version.md)).

**Cost.** None.

**Test.** `RowMergeTest.doesNotMixAPutThatRepeatsTheVersionOfTheBaseWithALaterVersion`.
