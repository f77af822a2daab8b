# 12. Replicas score differently at one watermark

**Found by:** an independent model tester of search.

**How it showed:** After a restart, one replica scored 0.98726994 and another 0.9872699, so a page by score repeated a hit.

**Cause:** Lucene rewrites `exists`, point ranges and doc-values ranges to "all" or "none" from statistics that include
deleted documents. It then flattens the enclosing `bool`, and the sum rounds differently.

**Fix:** `DeferredRewriteQuery` hides each such leaf until the structure of the query is final.

**Tests:** `DeletedDocumentsTest.scoresAlikeBeforeAndAfterADeletedDocumentIsMergedAway`, which also failed for a `range` and
a bounding box without doc values; the script `search_scores_change_at_one_watermark`.

**Cost:** An `exists` that matches every document is now executed as a filter; not measured. A score can differ from
OpenSearch's in the last bit.
