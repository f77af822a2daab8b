# 8. `_delete_by_query` deletes documents that did not match

**Found by:** independent model testers of search and of the clients. A design review had noted that `now` advances.

**How it showed:** With no fault and no other writer, a `match_phrase_prefix` with 10,000 matches deleted all 40,000
documents. `fuzzy` and `min_score` did the like, and `lt: now` deleted more of the later pages.

**Cause:** Each page was a new search at the newest watermark, with its own `now`, and only dropped hits above the first
watermark. The request's own deletes freed expansion slots and changed the statistics.

**Fix:** All pages read one point in time at one `now` (`SnapshotSearch`). That point is exempt from the limits of 32 points
and of one hour, because its request bounds it. If it is lost, the request stops with 409 and states how many documents it
has deleted. A client would take a 404 for "nothing to delete".

**Tests:** `DeleteByQueryTest`; the scripts `search_delete_by_query_deletes_non_matches` and `search_delete_by_query_advances_now`.

**Cost:** One more round trip to the replicas per page; not measured. `PointInTimeRequest` has a new component, which a node
of 0.2.0 ignores: there the point counts as a client's.

**Rejected or tried in vain:** With only this fix the script got 429: the freshly loaded documents exceeded the heap for
points in time. So it needed the fix of bug 56 too. A scroll was rejected as the mechanism, because it limits the query to 1
MB and re-encodes it on each page.
