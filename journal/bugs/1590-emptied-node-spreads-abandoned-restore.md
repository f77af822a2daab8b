# 1590. A node that started empty during the hold made an abandoned restore fence the intact home

**Found by** an independent model tester of restores, on real processes. It is a remainder of [1243](1243-abandoned-restore-fences-old-home.md).

**How it showed.** Home was cut off, and restored in another region. A gateway restarted with an empty disk during the hold. The operator stopped the restored nodes, and the link healed. All old log nodes were fenced, so no home took writes. Nothing was lost.

**Cause.** `Membership.isTentativeRestore` excluded a node without a snapshot, because the stored snapshot arrived through the same method at start-up. An empty node so took the held restore whole, and its gossip later sent it to the old home.

**Fix.** The stored snapshot has its own method, `loadSnapshot`. An empty node takes only the log nodes of a held restore, as any other node does, unless it is one of them.

**Tests.** `TopologyGossipTest.spreadsNoAbandonedRestoreFromAnEmptyNode` and `givesAnEmptyLogNodeTheHeldRestoreAndKeepsItThroughARestart`; `operator_emptied_gateway_spreads_abandoned_restore` on real processes. `ADOPTS_HELD` in `models/restore_fence.pml` is the old behaviour.

**Cost.** During the hold, an empty node keeps its configured topology until a neighbour or a catalog gives it another.

**Second fix.** A node still took the whole snapshot if its voting relays differed from the backup's, or if it preceded the backup's last re-seed. It now uses that topology, together with its own log nodes, but keeps its snapshot, which is what it stores and gossips.
Such a node is behind the backup, so after an abandonment the old home's snapshot is later, and replaces the topology. A log node of the restore still takes the snapshot, and so does any node once the restored home has re-seeded.
Tests: `spreadsNoAbandonedRestoreFromANodeWithOtherVotingRelays`, `usesTheTopologyOfAHeldRestoreUntilTheOldHomeOffersALaterOne` and `takesTheSnapshotOfAHeldRestoreThatHasReseededTheRegions`.
On real processes, the script with a replaced voting relay showed nothing at first, because a neighbour answered before a restored node. With the neighbours paused, the old home was fenced without this fix, and not with it.

Its cost: after an abandoned `--replace-topology`, a node that was not behind keeps the restored topology, with the old log nodes, until its restart or the next catalog.

**The remainder.** By reading, a node of 0.4.0 ignores `holdsWrites`, and takes the whole snapshot. It then sends it without that flag, so the old home cannot tell it from a finished restore. `ADOPTS_HELD` in the model is the expected failure.
Left to try: a restored node sends no held snapshot to a peer of 0.4.0. That peer would then not learn the restored log nodes, so its region could not report during the hold, which is worse.

**Second reading,** by an independent model tester: a fix is left to try. Release 0.4.0 takes only the log nodes from a conflicting snapshot, and the gossip has the peer's build. So a held restore could offer such a peer a conflicting history. Empty nodes of 0.4.0 would remain.

**Closed in 0.6.0,** whose nodes exchange no frame with a build before 0.5.0 ([the oldest supported release](../oldest-running-release.md)). `VersionGateTest` tests that.
