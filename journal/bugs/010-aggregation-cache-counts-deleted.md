# 10. The aggregation cache keeps counting a deleted document

**Found by:** an independent model tester of search.

**How it showed:** Under a repeated `cross_fields` query, a deleted document stayed in `hits.total` and in its bucket. Under
`must_not`, a document that had never been counted was subtracted.

**Cause:** The cache subtracts the deleted documents that match the query. The expansion of a `cross_fields` word dropped
each term without a live document, so the last deleted document of a term no longer matched.

**Fix:** Such a term stays in the expansion. It adds 0 to every live score. Every other expansion already disables the cache.

**Tests:** `DeletedDocumentsTest.subtractsTheLastDocumentOfACrossFieldsTermFromCachedAggregations`; the script
`search_aggregation_cache_counts_deleted`.

**Cost:** One empty clause per absent term; not measured.

**Rejected or tried in vain:** Not caching `cross_fields` at all would have slowed the most common search box query.
