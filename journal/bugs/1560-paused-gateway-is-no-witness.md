# 1560. `recover` ignored a paused gateway, which then stopped its region

**Found by** an independent model tester of regions, who attacked the gateway witness of [297](297-old-relay-disk-vouches-for-rollback.md).

**How it showed.** Only one dedicated gateway had served a delete. It was paused while home was restored on empty machines. `recover` exited with 0, and the region showed the deleted document.
When the gateway resumed, the region turned `mismatch` and its point stopped, although it already served the new history. The witness had added that stall.

**Cause.** Home asked only the relays, and those waited 3 s for gateways. Later they honored a conflict that could no longer prevent anything.

**Fix.**
- A relay whose register has held no point outside a write hold since its start reports whether an active gateway is silent. If every reporting relay of a region does, the hold ends only once that gateway reports or is drained, or with
  `--allow-missing-writes` or a re-seed (`RegionEvidence.awaitsGatewayReports`). A region that has kept its point waits for no gateway.
- Once the register holds a point of the new history outside a hold, a gateway's conflict stops only that gateway (`ServedHistoryGuard.advanceReadablePoint`). It answers 503 until it restarts, or until a re-seed.

**Cost.** After a restore, an emptied region with a dead gateway needs the operator. The message of `recover` names the region and the next steps, but not the gateway.

**Tests.** `ServedHistoryTest.keepsServingIfAGatewayReportsTheLostHistoryAfterTheRegionHasServedTheNewOne` and `reportsASilentGatewayOnlyIfTheRelaysKnowNoPointOutsideAWriteHold`;
`RegionEvidenceTest.keepsTheHoldWhileEveryRelayOfARegionLacksAGatewaysReport`; `models/gateway_witness.pml`; `readpoint_gateway_witness_is_lost`, also with `--drain`.

**What remains** is listed in 297. The wait needs a hold, and cluster version 0.5, because a gateway of 0.4.0 never reports.
