# 51. Under a raised `limits.max_result_window`, one search ends the nodes

**Found by:** an independent model tester of upgrades and settings.

**How it showed:** `size: 100000000` on an index of one document ended all three nodes.

**Cause:** The heap of sort keys was allocated for `from + size` hits, outside every budget.

**Fix:** Its capacity is bounded by the shards' documents. It and the collected hits count as working memory
([47](047-one-search-exhausts-heap.md)), so a window that really needs too much gets 400.

**Tests:** `SearchBudgetsTest.sizesTheQueueOfHitsByTheDocumentCount`; the script `upgrade_large_result_window`.

**Cost:** By arithmetic, a window of over about 850,000 real hits on one node needs a higher `search.max_fetch_bytes`.
