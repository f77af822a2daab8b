# 1590. A node that started empty during the hold made an abandoned restore fence the intact home

**Found by** an independent model tester of restores, on real processes. It is a remainder of [1243](1243-abandoned-restore-fences-old-home.md).

**How it showed.** Home was cut off, and restored in another region. A gateway restarted with an empty disk during the hold. The operator stopped the restored nodes, and the link healed. All old log nodes were fenced, so no home took writes. Nothing was lost.

**Cause.** `Membership.isTentativeRestore` excluded a node without a snapshot, because the stored snapshot arrived through the same method at start-up. An empty node so took the held restore whole, and its gossip later sent it to the old home.

**Fix.** The stored snapshot has its own method, `loadSnapshot`. An empty node takes only the log nodes of a held restore, as any other node does, unless it is one of them.

**Tests.** `TopologyGossipTest.spreadsNoAbandonedRestoreFromAnEmptyNode` and `givesAnEmptyLogNodeTheHeldRestoreAndKeepsItThroughARestart`; `operator_emptied_gateway_spreads_abandoned_restore` on real processes. `ADOPTS_HELD` in `models/restore_fence.pml` is the old behaviour.

**Cost.** During the hold, an empty node keeps its configured topology until a neighbour or a catalog gives it another.

**Still open.** A node still takes the whole snapshot if its voting relays, stored or configured, differ from the backup's, or if its snapshot precedes the backup's last re-seed. By reading, so does a node of 0.4.0, which ignores `holdsWrites`.
`spreadsNoAbandonedRestoreFromANodeWithOtherVotingRelays` is the expected failure. Left to try: such a node uses the topology, but its gossip offers the previous snapshot until a local role has applied a catalog of the restored history. It must then also return to the old topology after an abandonment.
