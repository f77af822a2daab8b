# 254. A region follows a rolled-back home whose first leader has restarted

**Found by** an independent model tester of the fix of [208](208-region-follows-rolled-back-home.md).

**How it showed.** As 208, but the next leader was restarted between its recovery and the first election. The deleted document was found again.

**Cause.** Only the memory of one process holds the suspicion of a rollback. The restarted node recovers from its new witness, and opens an unmarked epoch.

**Fix.** That recovery also raises the node's term to the wall clock, which its witness keeps. Any node that finds such a term above the end of the best log, with all members answering, takes up the suspicion.

**Tests.** `LogRecoveryTest.suspectsARollbackAgainAfterARestartBeforeTheFirstElection`; the script `readpoint_unmarked_rollback`.

**Cost.** None known.

**Later.** The fix of [269](269-lagging-node-leads-after-rollback.md) has replaced this rule and its unit test. The script remains.
