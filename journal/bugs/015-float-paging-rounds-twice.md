# 15. Paging by a float omits hits or loops at one value

**Found by:** independent model testers of the clients and of known bugs.

**How it showed:** At 7.038531e-26, ascending pages omitted hits, and descending ones repeated without end.

**Cause:** `search_after` was parsed as a double and then narrowed, which rounds twice. The bounds of a `range` aggregation
had the same mistake.

**Fix:** Both parse the decimal as a float.

**Tests:** `SortValuesTest.pagesThroughEveryDocumentOfARunOfEqualValues`,
`AggregationParametersTest.roundsABoundOfAFloatAsItsValues`; the script `recheck_float_sort_paging`.

**Cost:** None.
