# 226. After two short peaks of disk usage, a replica stays abandoned on an empty disk

**Found by** an independent model tester of the regions. Caused by the fix of 88.

**How it showed.** Another program filled an index volume twice, for 1 s each. With 99.9% of it free, the region's rebuild stayed `failed`.

**Cause.** An abandoned replica waits for 10% more free space than its deletion left. A built replica is deleted 5 s after its eviction, when the peak had
ended, so it waited for more than the volume holds.

**Fix.** Space that became free before the deletion does not count.

**Tests.** `RebuildRecoveryTest.builtShardIsRestoredAfterTwoShortPeaksOfDiskUsage`; `rebuild_abandoned_on_empty_disk.py`.

**Cost.** A built replica whose closing frees much space may be restored a few more times, since the threshold starts lower. A peak that ends during the
deletion itself is still taken for the replica's size.

**Rejected.** Ending the eviction whenever the pressure ends before the deletion: closing a replica frees its merges' files, so that could loop.
