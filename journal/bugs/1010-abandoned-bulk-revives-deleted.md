# 1010. An abandoned bulk executed after the feed's later, confirmed delete

**Found by** an independent model tester of clients. **Open for about 100 ms after a request has waited for an earlier write.**

**How it showed.** A feed's bulk waited in home's low-priority queue. The feed ended, resumed a second later, repeated those items, and deleted a listing. The first bulk then revived it. With Flink, a pause of one gateway left 50 sold listings live.

**Cause.** Nothing withdrew a forwarded write, and the repetition overtook it in another flow or priority.

**Fix.** Every 50 ms, a gateway looks for pending requests whose connection is closed, or whose key is revoked. It sends them no more, and asks home to give 429 to their waiting items. For home that is one more cause of a refusal, like the queue timeout,
so the resend protocol is unchanged. The request id travels in a timestamp request, which 0.4.0 answers as before. A write that waits at a paused gateway is covered by [156](156-abandoned-delete-at-paused-gateway.md).

**Tests.** `BulkRefusalOrderTest.refusesTheWaitingItemsOfACancelledRequest`, `DeleteByQueryTest.cancelsAWaitingBulkWhoseClientDisconnects`.

## A gateway that cannot cancel

A gateway that was killed, paused or cut off cancelled nothing. Neither was a request cancelled in its first 250 ms, or a single write that shared a request with a connected client's.

**Fix.** Each request carries a `WriteLease`: a position that the gateway knew, and a deadline on the leader's clock, which is the round trip and 100 ms away. The gateway renews it every 50 ms while the client is connected and its key is valid.
`LeaseRules` judges each write at the serial step:

| the document since the lease's position | the write needs |
| --- | --- |
| Unchanged, or changed by the same request, or the write has a version or another condition | A lease that ended less than 1 s ago, for [920](920-revoked-key-waiting-write.md) |
| Written by another request, in any case not below | A lease that has not ended |
| Written by another request after this one reached its gateway, other than an earlier request of that gateway, even if this one has written it since, and the write overwrites | Also a lease from after that write. A request waits for such a lease only once |
| Deleted by another request, even if the same request has deleted it again ([1361](1361-abandoned-edit-revives-deleted.md)), and the write recreates it | Also a lease from after that delete. A request waits for such a lease only once ([1360](1360-distant-bulk-starves-beside-deletes.md)) |

Otherwise the request waits for a renewal, until `write.queue_timeout`. A shared request returns that write to the gateway, which sends it alone if its client is connected. After a pause, a gateway renews nothing for 250 ms, because it has not yet read
the closes of its connections. `models/write_resend.pml` checks the rules under `LEASES`, with one overtaking delete or write.

**What remains.** An abandoned write can replace a later one for about 100 ms only if its request had already waited for an earlier write to one of its ids, from any client, and the gateway had renewed the lease after that one.
Deletes have a wait of their own, so a counter does not use it up. A wait for every write starves the request: each renewal is a round trip old, so a document that changes once per round trip always has a later write ([1360](1360-distant-bulk-starves-beside-deletes.md)).
Reserving the document instead makes its counter wait for a round trip to the other gateway.

**Rejected.**

- Counting every write after the lease's position as overtaking. That position is up to a second old, so a client that wrote one id through two gateways in turn waited for a renewal at each write. `DelayedDeliveryIT`, with ten such writes per second, had a lag of 7.3 s.
  The lease now has the request's arrival on the leader's clock, and `WriteTimeline` turns that into a position. That time misses a pause of the gateway under 0.5 s, so deletes do not use it.
- Counting the earlier requests of the same gateway. With many requests in flight, each then waited for the one before it: four cases of `FlowControlTest` failed, one with 32,000 refused index operations. `WriteTimeline` now knows the request of each recent write.
- Refusing a write whose lease has ended. A gateway that is only slow would lose its bulks.
- A lease that counts from its arrival. A paused leader finds old renewals in its socket (`NO_LEASE_DEADLINE`).
- Making the later write wait, which puts normal writes behind a job.

**Tests.** `WriteLeaseTest`, and the script `feed_abandoned_bulk_revives_deleted --kill-gateway`. `replacesNoWriteAfterWaitingForAnotherWrite` and `recreatesNoDocumentAfterWaitingForAnotherDelete` are the expected failures.

**Cost.** Up to 20 small messages per second from each gateway with pending writes, and one key lookup per pending request and interval. An unversioned write that overwrites a document, or recreates an id, that another request has just written waits for one more round trip and a renewal.
In one run of 15 updates per version on a busy machine, beside about 20 increments per second of the same document, the median from `us-west` rose from 104 to 255 ms. It was 41 and 44 ms at home, and the increments took 30 and 27 ms.
The writes of a paused gateway wait for it after 1 s. A gateway of 0.4.0 sends no lease, and a leader of 0.4.0 ignores it.

**Second reading,** by an independent model. On real processes, a gateway's pause of 0.3 s overwrote none of 16 writes, against 8 of 8 under 0.4.0. At a round trip of 200 ms, the median write took 227 ms against 225, but 507 against 236 beside a counter, and 400 against 231 with three writers of one document. That was before a gateway's own earlier requests were exempt. A reservation is rejected above for its cost only, so it is left to try.
