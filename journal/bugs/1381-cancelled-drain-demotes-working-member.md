# 1381. `cancel-drain` makes a working member the spare, and keeps the dead successor

**Found by** an independent model tester of the fix of [945](945-added-log-node-gives-home-half.md), which caused it, on real processes.

**How it showed.** In 2+2+1, the spare us-west-4 was down and us-west was cut off. A drain of us-west-1 waited, and was cancelled. us-west-2 became the spare and left the Raft group, so home had 2 of 4 members, and was green. After the heal and the loss of home, writes got 503 for the 25 s observed. A drain that was cancelled within about 0.5 s made the same wrong choice without any fault.

**Cause,** by reading. `MembershipEditor.cancelDrain` takes the region's first active log node in `unavailableLogNodes`. `MembershipMonitor.isAvailable` is false for every log node of a region whose report is missing or older than the drain's catalog.

**Fix.** The spare is a log node of the region that the leader's applied Raft configuration lacks (`ReplicatedLog.isMember`). If all are members, it is one that a recent report shows as down, and otherwise the returning node. A missing report no longer counts as a failure.

**Tests.** `LogNodeDrainTest.cancelsADrainWithoutDemotingAnotherMember`; `homelog_cancelled_drain_demotes_working_member` on real processes.

**Cost.** None.
