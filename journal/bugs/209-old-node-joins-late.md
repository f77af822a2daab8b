# 209. An empty node of 0.2.0 indexed a generation of version 3 by version 2

**Found by** a model fixer, from the cost that the entry of [162](162-synonym-rules-differ.md) names.

**How it showed.** A node of an upgraded cluster was emptied and started with 0.2.0. Within seconds, a search for `sneakers` found boots.

**Cause.** That release accepts any indexing version, and the other nodes accepted that release for ever.

**Fix.** The handshake carries the feature version, in a field that 0.2.0 ignores. A node that has seen a generation of version 3 refuses and closes the connections of a member without it.
The old node then receives no records. A drained node is exempt, because its gateway must answer until it is stopped.

**Tests.** `NettyTransportTest.refusesThePreviousReleaseOnceAGenerationHasALaterIndexingVersion`; the script `upgrade_old_node_joins_late`.

**Cost.** No node can return to 0.2.0 once an index has been created or rebuilt after the upgrade.

**Rejected.** The version that a node announces by gossip can arrive after its first subscription.
