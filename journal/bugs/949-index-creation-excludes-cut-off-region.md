# 949. Creating the only index raised the cluster version past a cut-off region of 0.3.0

**Found by** an independent model tester of upgrades, on real processes.

**How it showed.** A region was cut off while home was upgraded, and the only index was deleted and created again. The cluster version rose, and the region was refused until its own upgrade.

**Cause.** A new cluster does not await members that have never connected, so that its first index has the latest formats. `CatalogService.prepareCreation` took any catalog without indexes for a new cluster.

**Fix.** Only a process that has itself founded the group takes that shortcut (`MemberVersions.isFounder`). A mark in the first catalog was rejected, because that catalog precedes the cluster version that would allow it.

**Tests.** `ClusterVersionTest.awaitsDisconnectedMembersOfAnUpgradedClusterWithoutIndexes`; `upgrade_index_creation_excludes_cut_off_region`.

**Cost.** If the leader of a new cluster has restarted before the first index, and a member has never connected, the version waits for that member, as in an upgrade.
