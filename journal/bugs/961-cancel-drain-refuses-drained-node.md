# 961. `cancel-drain` gets 400 once `drain` has returned

**Found by** an independent model tester, on real processes.

**How it showed.** `cancel-drain` gets 400 once `drain` has returned.

**Cause,** by reading. `MembershipEditor.cancelDrain` refuses a drained node, which is the state that `cluster drain` waits for.

**Open.** No fix has been tried yet.

**Test.** `operator_cancel_drain_refuses_drained_node`, which is expected to fail.
