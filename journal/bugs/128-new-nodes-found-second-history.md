# 128. Three replacement log nodes found a second history, which takes writes

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Three new log nodes started with a file that listed no old one, and were then added. After a change
of leader, an old gateway saved writes in their group.

**Cause.** To such nodes, the cluster is new. A gateway accepts any listed log node that leads, and nothing stopped
their group once it was listed.

**Fix.** The leader names itself in its status requests, which reach an added node within 250 ms. A node of another
group that does not know that leader stops leading and voting, and logs what to do. The condition is asymmetric, so that
the second group cannot stop the cluster.

**Tests.** `LogMembershipTest.stopsTheGroupThatAnAddedNodeHasFounded` and
`operator_new_log_nodes_found_second_history.py`.

**Cost.** One new component in a message, which 0.2.0 ignores.

**What remains.** Until they are added, the new nodes are a cluster of their own, and their gateways accept writes for
it. The exclusion is in memory, and the leader renews it after their restart. A gateway could still reach their group if
they restart while the cluster has no leader, or if the leader fails before its first request.

**Limit.** If every log node in an outdated `cluster.yaml` is emptied while the later ones are paused or down, they found a new history (`operator_emptied_nodes_with_outdated_config.py --paused`).
No fix is possible: their files, disks and messages are exactly those of a cluster's first start. At least three log nodes have then lost their disks at once. That claim was wrong; see [298](298-emptied-nodes-start-new-history.md).
