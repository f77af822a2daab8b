# 14. A scroll ignores the freshness headers

**Found by:** an independent model tester of regions.

**How it showed:** A later page returned a deleted document with status 200, under a `min_watermark` above the delete.

**Cause:** The route passed no demand. `_cat/indices` did not either, and of a repeated parameter or header only one value
was read.

**Fix:** A later page gets 412 if its own watermark is too low, and for `max_lag` once its lag is unknown. `_cat/indices`
takes the demands, and the strictest of repeated values applies.

**Tests:** `ReadRoutesTest.refusesAScrollPageThatIsOlderThanTheDemand`, `GatewayRoleTest.takesTheStrictestOfRepeatedDemands`;
the script `region_scroll_ignores_freshness_headers`.

**Cost:** A client that sends `X-Tidemark-Max-Lag` with every request cannot scroll under writes.

**Rejected or tried in vain:** A 400 for every demand, as for `pit`, would break clients whose default `min_watermark` header
the scroll meets.
