# 245. A sub-aggregation named `key` or `doc_count` beside `top_hits` gets 500

**Found by:** an independent model tester of search, as a lead.

**How it showed:** Status 500. OpenSearch returns buckets that have the property twice.

**Cause:** The gateway builds each bucket's filter from the parsed response, in which the sub-aggregation's result had replaced the property.

**Fix:** Status 400, which names the sub-aggregation.

**Tests:** `AmbiguousNamesTest.refusesASubAggregationThatHidesABucketPropertyFromTopHits`; the script `search_rare_names_and_parameters_differ bucket_key`.

**Cost:** A listed difference from OpenSearch.

**Rejected:** Returning both properties. A client's parser would lose the bucket's key in the same way, or reject the response.
