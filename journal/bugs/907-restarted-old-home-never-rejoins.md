# 907. An old home that restarted during the cut never joined the new one

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** After `restore --home` and `recover`, the cut-off old home restarted and saved a write. After the heal its log nodes were fenced, but its region stayed `unreachable`, `reseed` got 409, and a deleted listing was served as stale.

**Cause.** That write continued at the wall clock, above every position of the new home. The gossip compared only positions, so the old region never learned the new log nodes, and the new home's regions took the old ones back.

**Fix.** The gossip compares restores before positions ([904](904-fence-takes-only-direct-link.md)). A node takes the log nodes of a history that replaces its own, and takes nothing from a replaced one.
The region then reports its mismatch, and `reseed` ends that.

**Cost.** The region needs a second `reseed`, because its positions are above the first.

**Tests.** `models/restore_fence.pml` (`SEQ_NO_FIRST`); `TopologyGossipTest.spreadsOnlyTheLogNodesOfTheRestoreAlthoughTheReplacedHistoryHasLaterPositions`; `operator_restarted_old_home_never_rejoins` on real processes.
