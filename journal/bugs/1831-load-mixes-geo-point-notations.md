# 1831. `load` merged two notations of a geo point into a malformed object

**Found by** an independent tester of the merge's fixes, on real processes. It is the rest of [1743](1743-load-mixes-geo-points.md).

**How it showed.** The old home set a GeoJSON point, and the new home one with `lat` and `lon`. With `ignore_malformed`, `load` stored all four members, and `geo_distance` no longer found the listing. Without it, home refused the whole merge.

**Cause.** `FieldMerge.mergesByMember` knew only `lat` and `lon`, and was asked only about the row's value.

**Fix.** It knows all three notations of a point as an object, and both values must merge by member.

**Cost.** An ordinary object with exactly those members is named if both homes have changed it.

**Test.** `RowMergeTest.mergesTheFieldsThatOnlyTheRowHasChanged`.
