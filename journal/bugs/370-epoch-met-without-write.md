# 370. A `min_watermark` with an epoch was met without its write

**Found by** an independent model tester, in the fix of [296](296-min-watermark-met-by-lost-history.md), before its release.

**How it showed.** One leader served a backup, and then saved a write. After a restore and a re-seed, a get with that write's `SEQ_NO:EPOCH` returned 404 instead of 412.
In a unit test, a bulk's header also had the epoch of another response.

**Cause.** A region only checked that its history had the epoch, but a restore keeps the backup's epoch without its last records. And the gateway kept one epoch for all writes, that of its latest response.

**Fix.** The epoch must extend to that position (`History.containsPosition`). Each result carries the epoch of its own response, for the header and for `refresh`.

**Rejected.** The first change alone: a late response of an old leader could then pair its epoch with a new leader's position, and no region would ever meet that value.

**Tests.** `FreshnessDemandTest`, `GatewayRoleTest.takesTheEpochOfAMinWatermarkFromTheResponseThatSavedItsWrite`.

**Cost.** One more small object per write on the gateway; not measured. The wire format is unchanged. A client must discard the value of a lost write.

`refresh` had the same defect: [406](406-refresh-succeeds-for-lost-write.md).
