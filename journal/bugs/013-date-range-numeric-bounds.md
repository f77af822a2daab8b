# 13. `date_range` misreads numeric bounds, and five smaller differences

**Found by:** an independent model tester of search.

**How it showed:** On an `epoch_second` field, every document fell in the last bucket. Five other requests differed from
OpenSearch 3.5.

**Cause:** six separate ones, each listed with its fix.

**Fix:**
- `date_range` took a JSON number for milliseconds, as `range` does. It now parses it with the format.
- A fractional `missing` on an integer field got 400. Such a field is now read as doubles, in every aggregation.
- A scroll bypassed `ComposedSearch`, so `top_hits` and `suggest` got 400. It now uses it.
- An unsorted scroll showed the sort values that it pages by. They are removed.
- Lucene's norms count an untokenized value twice, and OpenSearch indexes keywords through a token stream, which counts once.
  The average length of such a field is now doubled too. Norms are exact up to 40, so a document with over 20 values can
  still round differently.
- After the clocks went back, a time before the next bucket start was rounded in local time, into a bucket that had already
  ended. It now continues the last bucket. `TopHitsTest` had asserted the wrong bucket.

**Tests:** `AggregationParametersTest`, `ScrollTest`, `ReplicaScoresTest.countsAKeywordWithNormsAndFrequenciesAsOneToken`;
the script `search_date_range_numeric_bounds`.

**Cost:** A `date_range` that gave milliseconds as a number on a field whose format lacks `epoch_millis` now needs `"format":
"epoch_millis"`. A fractional `missing` does not use the search cache.

**Rejected or tried in vain:** Indexing the right norm needs a new indexing version, which 0.2.0 could not read during a
rolling upgrade, and would leave existing indexes wrong.
