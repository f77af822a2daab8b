# 56. The only scroll of a cluster is closed under writes

**Found by:** an independent model tester of the clients.

**How it showed:** At 2,000 writes/s and a heap of 1 GB, five of six scrolls got 404 or 429.

**Cause:** A point in time keeps whole memory segments, which go on growing. Points were limited to 1/32 of the heap, while
those segments may take 1/8.

**Fix:** Above 1/32, the node writes the points' memory segments to disk (`MemorySegmentCopier`), and swaps the views. The
files are mapped and deleted at once, so nothing needs cleaning up later. At first, the newest points were closed whenever those older than 5 s
exceeded 5/32, which also happened when points merely opened faster than they were copied. Now a node closes none while it copies, and
answers 429 to a new point above 5/32. It closes the newest only if the copies fail or free too little, and never the last one.

**Tests:** `PinnedViewsTest`; the scripts `clients_scroll_closed_by_writes`, `search_many_points_closed_under_writes` and
`search_concurrent_scrolls_under_writes`, which checks the hits and scores of eight overlapping scrolls. Before the refusal, the one run of the second script ended in its set-up, with a 429 for a nearly full heap, so only the unit test showed the closing.

**Cost:** One extra flush per shard and point under heavy writes, on one thread; not measured. Until that ends, points can
exceed their share of the heap budget, and a client may have to repeat the opening of one: in one run with 30 points, 24 shards and constant bulks on five cores, for up to 94 s.

**Rejected or tried in vain:** Flushing when a point opens only halves the size on average. Exempting the oldest point fixes
one scroll, but not a scroll beside a `_delete_by_query`. The regular flush cannot replace the segment, because it drops
documents that were deleted after the point.
