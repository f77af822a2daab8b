# 168. An index node that is also a relay, and accepts no connections, counts as live

**Found by** an independent model tester of histories.

**How it showed.** As in [bug 86](086-index-node-without-inbound-connections.md), but in the default layout: a rebuild had not ended after 80 s, and an only copy stopped another index.

**Cause.** The fix of 86 accepted the status of any relay. That of the node's own process needs no connection.

**Fix.** The local relay counts only while no other relay of the region answers the node's heartbeats.

**Tests.** `ReadAvailabilityTest.namesAnIndexNodeThatIsAlsoARelayAndAcceptsNoConnections`, and `partition_relay_index_node_without_inbound_connections.py`, also with `--leaf`.

**Cost.** None known.

**Rejected.** Never counting the local relay: health would name the last node of a region as down. Comparing its log with the region's newest tick
shows nothing while there are no writes.
