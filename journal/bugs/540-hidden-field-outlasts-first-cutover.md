# 540. A region returned a hidden field after another region's cutover

**Found by** [an independent model tester](../attribute-updates-test.md), on real processes: 3 of 8,103 responses, up to 49 ms late.

**Cause.** The record of the first cutover also made the other regions apply the new `_source` filter, and each region passes a record at its own time.

**Fix.** Once the first region is ready, home appends a catalog that only applies the filter. The cutover follows when the read point of every other connected, released region has passed it (`SourceFilterBarrier`).
That costs one replication lag and one report, and only for a rebuild that hides a field. A region that is unreachable or over 5 s behind is not awaited. The step needs cluster version 0.4.

**Rejected.** Hiding from the start of the rebuild needs no wait, but removes a field for hours in which the rebuild can still fail.

**Test.** `RebuildTest.hidesAFieldInEveryConnectedRegionBeforeTheFirstCutover`.
