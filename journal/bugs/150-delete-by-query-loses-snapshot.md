# 150. Overlapping `_delete_by_query` requests stop half-way under bulk writes

**Found by:** an independent model tester of the fixes of searches.

**How it showed:** With 24 shards, heaps of 512 MB and one bulk writer, two of eight requests stopped with 409 or 503. Of 30
clients' points in time, opened 0.7 s apart, 17 got 404.

**Cause:** A regression from the fix of bug 8. Points opened faster than their memory segments were written to disk, so the
newest were closed. One call that took over a second also ended a request.

**Fix:** A node refuses the point of a `_delete_by_query` while a copy runs. The gateway repeats a page after that 429, and a
later page after a 503, until `timeout`. Clients' points are covered by [56](056-scroll-closed-by-writes.md).

**Tests:** `PinnedViewsTest.delaysALongRequestWhileACopyRuns`,
`DeleteByQueryTest.repeatsAPageThatANodeRejectsOrDoesNotAnswer`; the script `search_delete_by_query_loses_snapshot`.

**Cost:** Under heavy writes, a request can wait before its first delete, and gets 429 if that lasts for `timeout`.

**Rejected or tried in vain:** Never closing these points leaves the heap unbounded.
