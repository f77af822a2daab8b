# 1493. A gateway of a third region never learned of the restored log nodes

**Found by** reading, during the fix of [1243](1243-abandoned-restore-fences-old-home.md). It was shown in a simulated network only.

**How it showed.** Home is restored in another region, and the catalog has changed after the backup. A node that is neither a voting relay nor near the new log nodes in its region's list kept only the old log nodes, so it could not reach the restored home before the re-seed.

**Cause.** A relay takes only the log nodes of a conflicting snapshot, and gossips only its own snapshot.

**Fix.** A voting relay forwards a snapshot that replaces its history to every node of its region.

**Test.** `TopologyGossipTest.tellsAGatewayOfAnotherRegionTheRestoredLogNodes`.

**Cost.** Until the re-seed, each such exchange sends one topology to each node of the region.
