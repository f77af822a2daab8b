# 190. A log node that never caught up blocked other membership changes

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** An added node had a slow Raft link. An emptied member could not rejoin meanwhile.

**Cause.** Ratis runs one change at a time, and gives up only on a silent member. The leader did not even poll the nodes until then.

**Fix.** The leader keeps polling. It aborts an admission whose node was drained, or that only enlarges the group while a member waits to be replaced.

**Tests.** `LogMembershipTest.abortsAnAdmissionOnlyForAReplacementOrAfterTheRemovalOfItsNode`; the script `partition_slow_raft_link --joining`.

**Cost.** One more reflective call into Ratis. The log is not retained for the added node while it yields.

**The first attempt was incomplete.** The script still failed, because Ratis admits a node that lacks up to 1,000 entries, here the whole log. With
one old member down, home then had no leader. That gap is now 256 entries. It counts entries, not bytes, so a slow node can still join with a large backlog.

**Considered in vain.** With a timeout for each admission, two new nodes with large checkpoints would displace each other for ever. So a slow replacement still delays a second one until it is drained.
