# 1632. A counter at the same gateway let an abandoned update replace a confirmed sale

**Found by** an independent model tester of the fix of [1010](1010-abandoned-bulk-revives-deleted.md), on real processes: 14 of 15 listings, and none without the counter.

**How it showed.** An increment and then an update went through a distant gateway. The update's client disconnected, and marked the listing as sold at home. The listing ended open.

**Cause.** The sale was sequenced first, and the increment after it. The update saw only that last write, of an earlier request of its own gateway, which needs no wait.

**Wrong guess.** The exemption's author knew of the case, and took it for a rare one. It needs no fault and no earlier wait.

**Fix.** `WriteTimeline` keeps, with each run of a request's writes, the position of the write that had overtaken that request. A later request of the gateway judges that position instead. It stops counting once it precedes a request's arrival, so the waits do not continue without end.

**Tests.** `WriteLeaseTest.replacesNoWriteThatAnEarlierIncrementOfItsGatewayHides`, and the script `writes_increment_hides_later_write`.
