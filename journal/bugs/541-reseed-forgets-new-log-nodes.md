# 541. A region never re-seeded from log nodes that its own history lacked

**Found by** the first run of a [restore in another region](../restore-in-another-region.md), on real processes. The region stayed at its old state for the 88 s until the run ended.

**Cause.** A re-seed supersedes the lost history, so a node adopted its gossiped topology. The node's index role still served the lost catalog, and put that topology back at once. The relay in the same process then knew no live log node.

**Fix.** A node that returns to a catalog from before a known re-seed keeps that re-seed's log nodes.

**Tests.** `TopologyGossipTest.keepsTheLogNodesOfAReseedWhileItServesTheLostHistory`; `operator_restore_in_another_region`.
