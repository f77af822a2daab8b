# 943. After a power loss, a spare or joining node has a later term, and is never admitted

**Found by** an independent model tester, on real processes.

**How it showed.** After a power loss, a spare or joining node has a later term, and is never admitted.

**Cause,** by reading. `LogRecovery.acceptCompleteRound` raises each node's term to its own wall clock, and a node that is no member may do so last.

**Open.** No fix has been tried yet.

**Test.** `homelog_spare_with_later_term_blocks_drain` `homelog_joining_node_with_later_term_stays_out`, which is expected to fail.
