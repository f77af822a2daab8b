# 330. A rollback got no mark if the clock was behind the last Raft term

**Found by** a model fixer, from the cost of [269](269-lagging-node-leads-after-rollback.md).

**How it showed.** After a reboot of all log nodes, no epoch was marked. A region could then follow a rolled-back home as in [208](208-region-follows-rolled-back-home.md).

**Cause.** The mark follows from a skip of terms, and the recovery skipped only to the wall clock.

**Fix.** It skips at least 1,001 terms beyond the best log (`TermSkip`).

**Tests.** `HomeRoleTest.suspectsARollbackAlthoughTheClockIsBehindTheLastTerm`.

**Rejected.** Counting from the highest reported term: each recovering node would add its own skip, and the terms would pass a correct clock.

**Cost.** None with a correct clock. Only such a clock keeps the new terms apart from the lost ones, so the fault model still assumes it.
