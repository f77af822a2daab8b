# 899. `recover` reverted a canary region, which returned its hidden field

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** One region had switched to a layout that hides `phone`. `recover` ran through another region and exited with 0, and the canary returned the field.

**Cause.** An export had only the active layout of the gateway's region.

**Fix.** [Home merges the survivor's catalog](../catalog-recovery.md), with every generation and each region's choice. Where home has changed the index too, `load` and `recover` compare every region, and exit with 1.

**Test.** `CatalogRecoveryTest.givesEachRegionItsLayoutAfterACanaryRebuild`.

**Cost.** That of [898](898-recover-omits-deleted-indexes.md).

**The same mistake** dropped an announced filter: [1023](1023-recover-drops-announced-filter.md).
