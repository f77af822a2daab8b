# 99. A region never reconnects after home's nodes were replaced

**Found by:** an independent model tester of the operator's procedures.

**How it showed:** All three log nodes were replaced during a cut. After it, the region stayed unreachable, also after a
restart.

**Cause:** The region knew only removed nodes, and no node gossiped into another region.

**Fix:** Log nodes also exchange the topology with every region's voting relays.

**Tests:** `TopologyGossipTest.aNewLogNodeReachesARegionThatKnowsOnlyRemovedOnes`; the script
`operator_region_loses_replaced_home`: caught up 2 s after the heal.

**Cost:** A log node's gossip round is longer by three peers for each region.
