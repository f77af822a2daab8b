# 254. A region follows a rolled-back home whose first leader has restarted

**Found by** an independent model tester of the fix of [208](208-region-follows-rolled-back-home.md).

**How it showed.** As 208, but the next leader was restarted between its recovery and the first election. The deleted document was found again.

**Cause.** Only the memory of one process holds the suspicion of a rollback. The restarted node recovers from its new witness, and opens an unmarked epoch.

**Open.** The script `readpoint_unmarked_rollback` shows it, and is expected to fail.
