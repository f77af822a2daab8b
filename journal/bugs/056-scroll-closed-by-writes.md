# 56. The only scroll of a cluster is closed under writes

**Found by:** an independent model tester of the clients.

**How it showed:** At 2,000 writes/s and a heap of 1 GB, five of six scrolls got 404 or 429.

**Cause:** A point in time keeps whole memory segments, which go on growing. Points were limited to 1/32 of the heap, while
those segments may take 1/8.

**Fix:** Above 1/32, the node writes the points' memory segments to disk (`MemorySegmentCopier`), and swaps the views. The
files are mapped and deleted at once, so nothing needs cleaning up later. Only if points older than 5 s still exceed 5/32 are
the newest closed, never the last one. Opening is no longer refused for memory.

**Tests:** `PinnedViewsTest.copiesMemorySegmentsThatOutgrowTheLimitToDisk`; the scripts `clients_scroll_closed_by_writes` and
`search_concurrent_scrolls_under_writes`, which checks the hits and scores of eight overlapping scrolls.

**Cost:** One extra flush per shard and point under heavy writes, on one thread; not measured. Until that ends, points can
exceed their share of the heap budget.

**Rejected or tried in vain:** Flushing when a point opens only halves the size on average. Exempting the oldest point fixes
one scroll, but not a scroll beside a `_delete_by_query`. The regular flush cannot replace the segment, because it drops
documents that were deleted after the point.
