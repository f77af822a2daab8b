# 976. Log nodes that were newer than the backup were never fenced

**Found by** an independent model tester who followed leads of backup and restore, on real processes.

**How it showed.** Home moved to added log nodes after the backup, was cut off, and was restored elsewhere. After the heal, the old home stayed green and confirmed writes that the new one lacked.

**Cause.** The leader fences its spares, and those come from the backup. The added nodes did receive the restored topology by gossip, but ignored it, as they ignore every topology that lacks them.

**Fix.** That of [904](904-fence-takes-only-direct-link.md). A node records the restore before it decides whether to take the topology, and the old nodes themselves call the relays of every region.

**Rejected.** Making each log node of `cluster.yaml` a spare. That file may lack them too, and differing files would give the restored nodes differing states.

**Cost.** As 904.

**Tests.** `TopologyGossipTest.tellsAReplacedLogNodeThatTheRestoredTopologyLacks`; `LogMembershipTest.fencesANodeThatLearnsOfARestoreWithoutTheLeadersMessage`; `operator_fence_misses_added_log_nodes` on real processes.
