# 540. A region returned a hidden field after another region's cutover

**Found by** [an independent model tester](../attribute-updates-test.md), on real processes: 3 of 8,103 responses, up to 49 ms late.

**Cause.** The record of the first cutover also made the other regions apply the new `_source` filter, and each region passes a record at its own time.

**Fix.** Once the first region is ready, home appends a catalog that only applies the filter. The cutover follows when the read point of every other connected, released region has passed it (`SourceFilterBarrier`).
That costs one replication lag and one report, and only for a rebuild that hides a field. A region that is unreachable is not awaited. The step needs cluster version 0.4.

**Rejected.** Hiding from the start of the rebuild needs no wait, but removes a field for hours in which the rebuild can still fail.

**Test.** `RebuildTest.hidesAFieldInEveryConnectedRegionBeforeTheFirstCutover`.

## A region that is far behind

**Found by** an independent model tester of access. A connected region that was 7 s behind returned the field for 40 s after `PUT _mapping` was acknowledged.

**Cause.** The first fix did not await a region with over 5 s of lag.

**Fix.** Every reachable region is awaited, but only if the `_source` filter hides more; the barrier had also waited for a changed analyzer, which it does not apply. Reading showed two more gaps.
A region that still built a missed generation applied that one's filter instead of the announced one. And a region that an operator released after the announcement was not awaited.

**Cost.** A rebuild that hides a field switches nowhere until every connected region has caught up to the announcement. Until then `PUT _mapping` answers `"acknowledged": false`.

**Tests.** `RebuildTest.hidesAFieldInARegionThatIsFarBehindBeforeTheFirstCutover`, `CanaryRegionTest.appliesAnAnnouncedFilterInARegionThatHasMissedACutover` and `announcesAFilterAgainToARegionThatIsReleasedLater`.

## A region that is cut off

**How it showed.** `PUT _mapping` answered `"acknowledged": true` while a region was cut off. That region returned the field after it had reconnected, until it had caught up.

**Cause.** The acknowledgement waited only for the gateway's own region.

**Fix.** A region that is cut off cannot learn of the change, so the fix limits what home reports. The status of a rebuild lists the regions whose last reported read point still returns a field that the target hides.
A `PUT _mapping` with `_source` is acknowledged only once that list is empty, also if it is repeated. `GET _rebuild` and the `rebuild` command already waited for every region.

**Rejected.** Delaying the first cutover for a region that is cut off. A rebuild that also unmaps the field would leave it searchable everywhere for the whole outage.
A message that overtakes the log still leaves the time between the reconnection and that message.

**Cost.** Such a request answers `"acknowledged": false` after its `timeout` while a region is cut off. A new leader has no report of that region, so it does so even if the region had applied the filter of the latest rebuild.

**Tests.** `RebuildTest.reportsThatARegionWhichIsCutOffStillReturnsAHiddenField` and `GatewayRoleTest.acknowledgesASourceFilterOnlyOnceEveryRegionAppliesIt`.

**Second reading** of the fix, by an independent model. Fixed as reported. A region that was cut off returns the field until it has caught up, as the manual said before, and the acknowledgement now reports that.
