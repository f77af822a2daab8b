# 176. A removed node that still runs keeps a gateway yellow

**Found by:** an independent model tester of the operator's procedures, in an upgrade during a drain.

**How it showed:** After `cluster replace`, a restarted gateway reported the removed node as down, and a rolling upgrade waited for green in vain.

**Cause:** A removed node reports to the relays until it is stopped. A gateway marked every reporting node that it could not reach,
and a restarted one does not connect to a node outside the topology. That check was itself a recent fix.

**Fix:** It considers only the region's members.

**Tests:** `IndexNodeReachabilityTest`; the script `operator_removed_node_keeps_health_yellow`.

**Cost:** None.
