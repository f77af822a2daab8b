# 919. Hibernate's sort by distance got 400

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** Hibernate Search adds `"ignore_unmapped": true` to `_geo_distance`.

**Cause.** The parser accepted only `false`.

**Fix.** It accepts both. An unmapped field still gets 400, as with `unmapped_type`. The manual lists the connector's other refusals. It costs nothing.

**Test.** `SortValuesTest.sortsByDistanceWithIgnoreUnmapped`.
