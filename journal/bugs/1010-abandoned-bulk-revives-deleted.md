# 1010. An abandoned bulk executed after the feed's later, confirmed delete

**Found by** an independent model tester of clients. **Open if the gateway dies.**

**How it showed.** A feed's bulk waited in home's low-priority queue. The feed ended, resumed a second later, repeated those items, and deleted a listing. The first bulk then revived it. With Flink, a pause of one gateway left 50 sold listings live.

**Cause.** Nothing withdrew a forwarded write, and the repetition overtook it in another flow or priority.

**Fix.** Every 50 ms, a gateway looks for pending requests whose connection is closed, or whose key is revoked. It sends them no more, and asks home to give 429 to their waiting items. For home that is one more cause of a refusal, like the queue timeout,
so the resend protocol is unchanged. The request id travels in a timestamp request, which 0.4.0 answers as before. A write that waits at a paused gateway is covered by [156](156-abandoned-delete-at-paused-gateway.md).

**What remains.** A gateway that is killed, paused or cut off cancels nothing, so its queued bulk can execute within `write.queue_timeout`. Neither is a request cancelled in its first 250 ms, or a single write that shares a request with a connected client's.
A feed with external versions is not affected. The manual tells other feeds to wait for `timeout`.

**Considered, not built.** The leader could cancel the requests of a gateway that stops answering heartbeats. That would refuse the bulks of a gateway that is only slow, and there was no time to test it under load. Refusing every write that a later one has overtaken would
starve a job on a frequently written id. Making the later write wait would put normal writes behind a job.

**Tests.** `BulkRefusalOrderTest.refusesTheWaitingItemsOfACancelledRequest`, `DeleteByQueryTest.cancelsAWaitingBulkWhoseClientDisconnects`. The tester's variant that kills the gateway is a race, which passed once; nothing was changed for it.

**Cost.** One key lookup per pending request and interval. Not measured.
