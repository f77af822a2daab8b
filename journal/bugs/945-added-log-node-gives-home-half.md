# 945. `cluster add` turned 2+2+1 into 3+2+1, which does not survive the loss of home

**Found by** an independent model tester of the log and its membership, on real processes.

**How it showed.** After the addition of a log node at home, every region was green without a warning. The destruction of home then stopped all writes.

**Cause.** Only a drain checked `Topology.survivesRegionLoss`.

**Fix.** Every change of the log nodes checks it. An added log node becomes a spare, because `cluster replace` needs the addition, and its drain then makes the spare a member. A cancelled drain makes a spare too:
the successor if that is unavailable, and otherwise the returning node. A move of home gets 400 if the target's spares would be half. The check no longer counts a node that is being replaced.
Health warns of one of three log regions with half of the log nodes, as in a cluster that 0.4.0 has left so.

**Tests.** `HomeMoveTest`, `PlacementHealthTest`; `operator_added_log_node_gives_home_half`.

**Cost.** Growing from 2+2+1 to 3+3+1 needs both nodes in one command.
