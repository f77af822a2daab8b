# 942. With 2+2+1, one dead node and one cut link left a connected majority without a leader

**Found by** an independent model tester of the log and its membership, on real processes.

**How it showed.** One of home's log nodes was down, and the link between home and the second region was cut. No write was saved until the fault ended. Killing the other home node restored writes.

**Cause.** Only the third region's node could win. The surviving home node reached only that one, and repeated its pre-vote at a shorter timeout. Each grant reset both of the winner's timers, so it never campaigned.

**Fix.** A member campaigns three election timeouts after the first pre-vote that it has granted without a following election, whatever it has granted since (`PreVoteTracker`).
Not deferring at all was rejected, because the deferral prevents split votes. Suppressing the pre-votes of a node that reaches no majority was rejected, because responsiveness is only a hint.
The fix only starts a pre-vote, which the model already allows at any time.

**Tests.** `LogElectionTest`; `homelog_cut_link_and_dead_node_elect_no_leader`.

**Cost.** None without such a partition.
