# 888. Pages repeated hits when `rescore` lowered scores

**Found by** an independent model tester of public bug reports, on real processes.

**How it showed.** All four pages had the same ten hits. OpenSearch does the same.

**Cause.** A shard collected `from + size` hits and sorted them by their final scores, so the lowered ones ended every page.

**Fix.** In each shard, the hits beyond the largest window follow it in their first order. Where their scores would put them earlier, only their merge key is lowered. Nothing changes for a page within the window, or if no score falls.

**Rejected.** One order by final score. A rescorer that multiplies by a factor below 1 would then fill the first page with the hits that it has not rescored. With a `query_weight` of 0, pages would still have overlapped.

**Cost.** Beyond the window, `_score` need not descend.

**Test.** `RankingTest.pagesHaveEachHitOnceIfRescoreLowersScores`. The comparison with OpenSearch [now keeps lowered scores within the window](../test-changes.md).
