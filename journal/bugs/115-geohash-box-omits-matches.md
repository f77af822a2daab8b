# 115. A bounding box of geohashes omits matches

**Found by:** an independent model tester of the clients.

**How it showed:** A box matched 1 of 4 cities, and under `must_not` a `_delete_by_query` deleted the other three.

**Cause:** Every geohash stood for the south-west corner of its cell, as it does for a point.

**Fix:** A corner of a box takes that corner of the cell.

**Tests:** `SearchParametersTest.matchesAsOpenSearchDoes`; the script `search_geohash_box_omits_matches`.

**Cost:** None.
