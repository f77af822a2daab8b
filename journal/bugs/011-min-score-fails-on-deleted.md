# 11. Under `min_score`, a deleted document fails the search

**Found by:** an independent model tester of search.

**How it showed:** `field_value_factor` got 400 for a missing or negative value that only a deleted document had.

**Cause:** With `min_score` the functions run inside the matcher, before its caller drops deleted documents.

**Fix:** That matcher drops them first. It is the only matcher that evaluates functions, and the aggregation cache, which
needs deleted matches, never takes `min_score`.

**Tests:** `DeletedDocumentsTest.evaluatesNoFunctionOfADeletedDocumentUnderMinScore`; the script
`search_min_score_fails_on_deleted`.

**Cost:** A second test of the live bit per match; not measured.
