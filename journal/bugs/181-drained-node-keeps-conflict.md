# 181. A stopped and drained index node keeps its region at 503

**Found by** a model reader, as a lead, and shown on real processes by the model that fixed it.

**How it showed.** Home's machines were restored empty, and one more index node had served later writes. The operator stopped and drained it. After 40 s,
reads still got 503, and the drain had not ended.

**Cause.** `ServedHistoryGuard` kept each node's last position until the relay restarted, and a conflict stops the read point, for which the drain waits.

**Fix.** It forgets a node that is not active and has been silent for 10 s.

**Tests.** `ServedHistoryTest.forgetsTheConflictOfANodeOnceItIsBothDrainingAndStopped`, and `readpoint_drained_node_keeps_conflict.py`.

**Cost.** None known.

**Rejected.** Either condition alone. A silent node may be restarting, and a restored topology lacks a running node that was added after the backup.
