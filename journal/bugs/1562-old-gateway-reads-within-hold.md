# 1562. A gateway of 0.4.0 read documents within the write hold

**Found by** an independent model tester of regions, who attacked the gateway witness of [297](297-old-relay-disk-vouches-for-rollback.md).

**How it showed.** One gateway of 0.4.0 and an upgraded one had served a delete, and survived a restore on empty machines. The upgraded one answered 503, and the other showed the deleted document.

**Cause.** The relays publish points within a hold despite a gateway's conflict, because no document is read there. Only a gateway of 0.5.0 enforces that.

**Fix.** A relay gives the catalog of a hold to no gateway whose handshake has announced a build before 0.5.0 (`ReadPointService.getCatalog`). That gateway cannot read without the catalog.
The first fix refused it only during an upgraded gateway's conflict, so without that witness the old gateway still served the backup.

**Cost.** In a region whose read point is within the hold, every request of the old gateway that needs that point gets 503, also those of `status` and `load`. They need an upgraded gateway then, as `recover` does. A region that keeps its own point is not affected.

**Tests.** `ServedHistoryTest.givesTheCatalogOfAWriteHoldOnlyToAGatewayThatEnforcesIt`; `upgrade_old_gateway_reads_within_hold`, also with `--no-witness`.

**The remainder** was a region in which a voting relay ran 0.4.0 too, and handed out that catalog. Release 0.6.0 exchanges no frame with a build before 0.5.0 ([the oldest supported release](../oldest-running-release.md)), so such a region
gets nothing from a restored home. The check in the relay and its tests were deleted with that change; `VersionGateTest` tests the refusal.
