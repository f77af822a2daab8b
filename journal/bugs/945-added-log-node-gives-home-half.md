# 945. `cluster add` turns 2+2+1 into 3+2+1, which does not survive the loss of home

**Found by** an independent model tester, on real processes.

**How it showed.** `cluster add` turns 2+2+1 into 3+2+1, which does not survive the loss of home.

**Cause,** by reading. `MembershipEditor.addNodes` does not call `survivesRegionLoss`.

**Open.** No fix has been tried yet.

**Test.** `operator_added_log_node_gives_home_half`, which is expected to fail.
