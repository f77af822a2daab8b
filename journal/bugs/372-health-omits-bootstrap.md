# 372. Before the bootstrap, health pointed to an upgrade

**Found by** an independent model tester, who followed the deployment guide, before the release of [298](298-emptied-nodes-start-new-history.md).

**How it showed.** A new cluster was red with "no relay of the region answers", and warned that its cluster version awaited an upgrade. Only the log nodes' logs named the missing command.

**Cause.** A node without a catalog has the oldest cluster version, and health did not tell that state from a pending upgrade.

**Fix.** A red gateway without a catalog names `tidemark bootstrap` among its `problems`, and omits that warning.

**Test.** `GatewayRoleTest.healthNamesTheBootstrapAndNoUpgradeBeforeTheFirstCatalog`.

**Cost.** None.
