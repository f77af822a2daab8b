# 943. After a power loss, a spare or joining node had a later term, and was never admitted

**Found by** an independent model tester of the log and its membership, on real processes.

**How it showed.** A drain or a replacement did not end, although every node ran. With an emptied node, the group ran on two of three, and one further kill stopped all writes.

**Cause.** After a power loss each log node continues its term at its wall clock, and a node that is no member may do so last. It then follows, and refuses the leader.
Ratis ignores the term of a follower that it is admitting, and the fix of [272](272-higher-term-blocks-rejoin.md) looked only at inactive nodes.

**Fix.** The leader adopts the highest term of every answer from its group (`StatusRound.findHighestTerm`). No floor or vote changes, so the model does not either.

**Tests.** `LogMembershipTest.admitsAFollowingNodeWithALaterTerm`; `homelog_spare_with_later_term_blocks_drain` and `homelog_joining_node_with_later_term_stays_out`.

**Cost.** One election at the admission. A difference of over 1,000 terms counts as a possible rollback, as in 272.
