# 297. A relay on an old disk vouched for a rolled-back home

**Found by** a model fixer, as the limit of [208](208-region-follows-rolled-back-home.md) and [251](251-home-reboot-blocks-region.md).

**How it showed.** Home rebooted on old disks. Relay A was behind those disks, B had an old disk, and C was down. A and B followed home, although B and C had served later writes.

**Cause.** The fix of 251 trusted every disk that was not empty, because this run equals a power loss with one dead relay. It does, but no promise demands reads there: a node that may have an old disk must catch up before it answers.

**Fix.** One rule for a bootstrap, a restore and a possible rollback (`EpochGuard`). The first relay to pass one needs the status of every active peer, or a read point that its log contains, from an exchange that began after it saw the epoch.
The guard starts that exchange itself. Before, it needed an answer from home, which a region without a direct link gets only through the parent that it was refusing.
[329](329-floor-from-another-history.md) and [331](331-lost-point-published-after-entry.md) close two further paths to the same answer.

**Tests.** `RestoredHomeTest`, `models/lost_history.pml`. The test and the two scripts of 251 demanded the unsafe answer. They now demand the wait, and service after it.

**Cost.** If most log nodes reboot, one relay is dead and another has lost its witness, that region answers 503 until the dead relay starts, even empty, or is drained, or the other starts with `--force-recovery`. The log nodes have the same limit.
With all three relays up, or two that kept running, nothing waits.

**Rejected.** Trusting an expired witness: the relay may have run on another machine meanwhile. Asking the index nodes: they store their served position up to a second late, and often share the relay's disk.

## An index node that starts late

With two empty relays, only the index nodes know what the region has served. The relays waited for their reports only for the liveness timeout. One emptied index node was then enough to serve the new history, and the node that knew better
reported the mismatch afterwards.

**Fix.** A relay that has not voted proposes no first point after a bootstrap, restore or possible rollback before every active index node has reported (`ReadPointService.awaitsServedPositions`). A drain ends the wait, and the relay logs the names.
[860](860-old-and-empty-relay-disks.md) and the late hold of [299](299-write-after-lost-disks-revives-document.md) add the other witnesses: an index node beside old relay disks, and any other region that has the lost writes.

**Cost.** A new or emptied region serves once all its index nodes have started, or the dead ones are drained.

**Rejected.** The same wait for relays that have voted. A power loss of home and of a region, with one dead index node, would then need an operator.

**Test.** `ServedHistoryTest.emptyRelaysPassARollbackOnlyOnceEveryIndexNodeHasReportedOrIsDrained`. Its first version passed without the fix, because the last report of a killed index node reached the new relays. No script.

## A gateway that keeps running

A second reader pointed out that a running gateway knows its last point. It followed the new history too, since the fix of [125](125-gateway-keeps-old-catalog.md).

**Fix** (`GatewayWitness`). A gateway reports the newest point that it has served, with its history, to the voting relays four times a second. They treat it like an index node's: they publish no point of another history, report the mismatch,
and name the position to home, so a write hold begins, or does not end by itself. The first point after a restore or possible rollback waits up to 3 s from the relay's start for those reports. The gateway also refuses such a point itself, in case it was paused.
Points within a write hold are exempt, because they answer no read of documents, and `load` needs them.

**Tests.** `models/gateway_witness.pml`; `ServedHistoryTest.takesAnotherHistoryOnlyWithAReseedIfAGatewayHasServedTheLostOne` and `publishesOnlyPointsWithinAWriteHoldIfAGatewayHasServedTheLostHistory`;
`RegionViewTest.refusesAnotherHistoryBelowAndAboveItsLastPointUntilAReseed`; `readpoint_gateway_follows_restored_history` and `operator_surviving_gateway_keeps_old_catalog`.

**Cost.** A cluster that is emptied on purpose beside a running gateway needs a re-seed. If home's gateways survive it and have served a write that no region has, `recover` needs the operator to accept that loss.

**Mistakes on the way,** both found on real processes.
- The first version reported no mismatch during the hold. Home then refused the re-seed.
- The second began a new hold after a successful `recover`: [1512](1512-second-hold-for-one-loss.md).

A tester then found three more: [1560](1560-paused-gateway-is-no-witness.md), [1561](1561-gateway-restart-erases-reported-loss.md) and [1562](1562-old-gateway-reads-within-hold.md).

## What remains: every copy of the point is lost

If C is then started empty or drained, while B's disk is old, two of three relays have lost their disks, which is outside the fault model. The same holds if the lost history had replaced C, and its successor is down.

In execution 1, everything loses power at position S, and C's disk is destroyed. In execution 2, B and C serve a later delete; then every process restarts, home, B and the index nodes return to their disks of S, and C's disk is destroyed. All disks and
messages that exist afterwards are equal. Execution 1 has one lost disk, which must be survived, so the region answers at S in both.

Likewise, a region whose every disk is empty, and whose gateways have restarted, equals a new one. `ServedHistoryTest.followsAnotherHistoryWithoutAReseedOnceEveryDiskIsLost` is the expected failure.
To the other gateways, one that is paused or cut off equals one that is dead (`NO_LIMIT` in the model). Waiting for it without a limit would stop a region after a power loss with one dead gateway.
So only the end of a write hold waits for it, at cluster version 0.5. A gateway of 0.4.0 is no witness, and a report is lost if the gateway and the relays all restart.

**Second reading** of the argument that no fix is possible, by an independent model. Holds if every gateway has restarted before it could report.
