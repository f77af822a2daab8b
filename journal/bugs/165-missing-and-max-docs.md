# 165. Two `max_docs` values, and a quoted `missing` date

**Found by:** an independent model tester of clients, by comparison with OpenSearch.

**How it showed:** `_delete_by_query?max_docs=50` with `"max_docs": 1` deleted three documents. A sort by an `epoch_second` field read
`"missing": "1700000000000"` as seconds.

**Cause:** The URL's parameters replaced those of the body. `missing` used the parser of `search_after`, which applies the field's format.

**Fix:** Different values of `max_docs` get 400. A whole number in `missing` is in milliseconds, quoted or not.

**Tests:** `DeleteByQueryTest.refusesTwoDifferentLimits`, `SortValuesTest.readsAQuotedMissingDateAsMilliseconds`; the script
`search_missing_and_max_docs_differ`.

**Cost:** A `missing` of digits in a format such as `yyyyMMdd` must now be given in milliseconds, as in OpenSearch.
