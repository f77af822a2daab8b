# 904. An old home that reconnected through a third region kept confirming writes

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** After `restore --home`, only the old home's link to a third region healed. Its region re-seeded through that one, but its gateways confirmed writes in the old log, which no region ever showed.

**Cause.** Only the new leader's `SpareFence` stopped a log node, and it takes the direct link. A node whose relay already served the new history did not compare that with its own log.

**Fix.** The fence now follows from what a node knows, whoever told it.
- A history *replaces* another if it has the same first epoch and a higher `resumeSeqNo`, unless a later re-seed of the other supersedes it.
- The topology gossip sends a snapshot to every peer with a lower `resumeSeqNo`. A log node retries each unreachable peer every second.
- A log node fences itself once it has seen, by gossip or in a catalog of any of its roles, a history that replaces its own and does not list it as a log node.
- A node that still has the old history forwards such a snapshot once, to the old log nodes. So the fence also crosses a region during the write hold.

**Rejected.** Gossiping the latest known restore from node to node without end. If an operator undoes a restore by putting the previous disks back, that knowledge would never disappear, and would fence the next log node that is added.
So a node sends only its own snapshot, which a re-seed replaces. For the same reason, a restore onto a node does not fence that node's other history.

**Cost.** Two more numbers and a flag in the gossip, which 0.4.0 ignores; an old home that still runs 0.4.0 is fenced only by the leader's message. Stopping the restored log nodes no longer lets the old home continue, if any region has been re-seeded.

**Limits.** Behind two regions in a row that are not yet re-seeded, the old home is fenced only at the re-seed of the first. A log node whose crash left no catalog is fenced within 50 ms of applying one.

**Tests.** `models/restore_fence.pml` (`NO_GOSSIP_FENCE`); `TopologyGossipTest.tellsAReplacedHomeOfTheRestoreThroughARegionThatIsNotReseeded` and `findsNoReplacementOfANewBootstrapALaterReseedOrAnUndoneRestore`;
`LogMembershipTest.fencesANodeThatLearnsOfARestoreWithoutTheLeadersMessage`; `operator_partial_heal_keeps_two_homes` on real processes.
