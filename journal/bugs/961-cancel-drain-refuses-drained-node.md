# 961. `cancel-drain` got 400 once `drain` had returned

**Found by** an independent model tester of a shop's plain use, on real processes.

**How it showed.** After `cluster drain` and the maintenance, `cluster cancel-drain` answered "is drained already; remove it and add it again".

**Cause.** `MembershipEditor.cancelDrain` refused a drained node, which is the state that `cluster drain` waits for.

**Fix.** It makes the node active, which is what removing and adding it did. A drained node has no vote and no replica, so it returns as a leaf relay, and its log is admitted as a spare's is.

**Tests.** `HomeMoveTest.returnsADrainedNodeToService`; `operator_cancel_drain_refuses_drained_node`.

**Cost.** None.
