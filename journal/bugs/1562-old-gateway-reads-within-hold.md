# 1562. A gateway of 0.4.0 read documents within the write hold

**Found by** an independent model tester of regions, who attacked the gateway witness of [297](297-old-relay-disk-vouches-for-rollback.md).

**How it showed.** One gateway of 0.4.0 and an upgraded one had served a delete, and survived a restore on empty machines. The upgraded one answered 503, and the other showed the deleted document.

**Cause.** The relays publish points within a hold despite a gateway's conflict, because no document is read there. Only a gateway of 0.5.0 enforces that.

**Fix.** A relay gives the catalog of a hold to no gateway whose handshake has announced a build before 0.5.0 (`ReadPointService.getCatalog`). That gateway cannot read without the catalog.
The first fix refused it only during an upgraded gateway's conflict, so without that witness the old gateway still served the backup.

**Cost.** In a region whose read point is within the hold, every request of the old gateway that needs that point gets 503, also those of `status` and `load`. They need an upgraded gateway then, as `recover` does. A region that keeps its own point is not affected.

**Tests.** `ServedHistoryTest.givesTheCatalogOfAWriteHoldOnlyToAGatewayThatEnforcesIt`; `upgrade_old_gateway_reads_within_hold`, also with `--no-witness`.

## What remains

If a voting relay runs 0.4.0 too, it hands out that catalog. An emptied region of that release then serves the backup during the hold, as in 0.4.0. `upgrade_old_region_reads_within_hold` shows that, and is expected to fail.
Only home runs new code there. Left to try: during a hold, it could refuse backfills to a region with an earlier build. That was not built, and would miss a region that has old disks and needs no backfill.
