# 116. A `range` bucket rounds bounds above 2^53

**Found by:** an independent model tester of the clients.

**How it showed:** On nanosecond times, buckets counted 0 and 129 where the `range` query matched 100 and 10. -0.0 was in the
bucket from 0, but did not match the query.

**Cause:** Each bound passed through a double, and a bound of 0 was widened to -0.0.

**Fix:** An integer bound is encoded from its text, and the zeros are ordered as in the query. The response still prints
doubles, as OpenSearch does.

**Tests:** `AggregationParametersTest.countsInARangeWhatTheRangeQueryMatches`; the script
`search_range_bucket_rounds_long_bounds`.

**Cost:** None.
