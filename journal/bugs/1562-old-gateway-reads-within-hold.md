# 1562. A gateway of 0.4.0 read documents within the write hold

**Found by** an independent model tester of regions, who attacked the gateway witness of [297](297-old-relay-disk-vouches-for-rollback.md).

**How it showed.** One gateway of 0.4.0 and an upgraded one had served a delete, and survived a restore on empty machines. The upgraded one answered 503, and the other showed the deleted document.

**Cause.** The relays publish points within a hold despite a gateway's conflict, because no document is read there. Only a gateway of 0.5.0 enforces that.

**Fix.** While a gateway's conflict is known, a relay gives the catalog of a hold only to gateways that have reported (`ReadPointService.getCatalog`). One of 0.4.0 never reports, and cannot read without the catalog.

**Cost.** In that state, every request of the old gateway that needs the read point gets 503.

**Tests.** `ServedHistoryTest.givesTheCatalogOfAWriteHoldOnlyToAGatewayThatReportsDuringAConflict`; `upgrade_old_gateway_reads_within_hold`.

## What remains

Without an upgraded witness, a gateway of 0.4.0 still serves the backup during the hold, as in that release. `upgrade_old_gateway_reads_within_hold --no-witness` is the expected failure.
Refusing the catalog in every hold should fix that. It was not tried, because it would also stop `load` and `status` of 0.4.0 through such a gateway, and those procedures were not rerun.
