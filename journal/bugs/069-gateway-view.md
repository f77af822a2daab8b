# 69. A gateway that is cut only from the leader cannot write, and its health is that of one relay

**Found by:** an independent model tester of partitions.

**How it showed:** Writes waited for their whole timeout under green health. Health was red while reads succeeded, and green
while they failed.

**Cause:** The only indirect route led through another region. Health used the status of one relay, whatever that relay or
the gateway could reach.

**Fix:** When a follower names a leader that is not responsive, the client probes it through that follower, and then uses
that route. A gateway polls another relay if the status lacks an index node that the gateway reaches, and counts a node as
down that it has not reached for 1 s.

**Tests:** `RoutingHomeClientTest.reachesTheLeaderThroughAFollower`, `RegionViewTest`; the script `partition_gateway_view`.

**Cost:** Not measured. If each relay is cut from another index node, health still shows one partial view.

**Rejected or tried in vain:** Using the route without a probe: followers name a dead leader until the election, so every
failover would send writes into it.
