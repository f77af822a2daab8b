# 259. `_delete_by_query` takes a field for absent until a cutover's record arrives

**Found by:** an independent model tester of clients, as a gap in the fix of [230](230-delete-by-query-ignores-new-field.md).

**How it showed:** Right after an acknowledged `PUT _mapping`, a delete with `must_not` on the new field, in another region, deleted all 100 listings.
So did one right after a rollback that restored the field.

**Cause:** The check used the catalog at the region's read point. Under `dynamic: false` the documents precede the cutover, so a region can have them without knowing of it.

**Fix:** The request first reads home's catalog. Its query is checked against every newer generation that is active in either catalog, or is the target of a rollback.

**Tests:** `AddedFieldTest.refusesADeletionBeforeTheCutoverRecordReachesTheRegion`; the script `rebuild_delete_by_query_precedes_cutover_record`, which alone covers the rollback.

**Cost:** One more round trip to home, with the whole catalog, for each request; not measured. In a region that is cut off, a delete without matches now gets 503 too.

**Rejected:** Comparing with the target generation of the region's own catalog. A region that lags by more than the rebuild's duration does not know it.
