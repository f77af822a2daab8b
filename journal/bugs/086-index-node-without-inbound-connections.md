# 86. An index node that accepts no connections stalls rebuilds and other indexes

**Found by** an independent model tester of partitions.

**How it showed.** Behind a firewall that dropped connections to it, an index node kept a rebuild at half, and a delete in another index invisible.

**Cause.** The node counted as connected because the replies to its reports arrived, on its own connections. Records arrive on connections that the relays open.

**Fix.** It counts as connected only while some relay's status has arrived within 0.7 s, and, if it has open streams, a frame or heartbeat within 5 s.

**Tests.** `ReadAvailabilityTest.advancesWithoutAnIndexNodeThatAcceptsNoConnections`, for which the simulated network has learnt firewalls, and `partition_index_node_without_inbound_connections.py`.

**Cost.** None known.
