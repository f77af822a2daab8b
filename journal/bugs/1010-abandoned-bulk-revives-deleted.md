# 1010. An abandoned bulk executed after the feed's later, confirmed delete

**Found by** an independent model tester of clients.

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
| Written by a request that arrived after this one reached its gateway, other than an earlier request of that gateway, even if others have written it since, and the write overwrites | Also a renewal from after that arrival. A no-op counts as a write ([1700](1700-noop-hides-later-write.md)) |
| Deleted by another request, even if the same request has deleted it again ([1361](1361-abandoned-edit-revives-deleted.md)), and the write recreates it | Also a renewal from after that request's arrival |

Otherwise the request waits for a renewal, until `write.queue_timeout`. A shared request returns that write to the gateway, which sends it alone if its client is connected. After a pause, a gateway renews nothing for 250 ms, because it has not yet read
the closes of its connections. `models/write_resend.pml` checks the rules under `LEASES`, with one overtaking delete or write, and under `CONTENTION`, with four.

**Rejected.**

- Counting every write after the lease's position as overtaking. That position is up to a second old, so a client that wrote one id through two gateways in turn waited for a renewal at each write. `DelayedDeliveryIT`, with ten such writes per second, had a lag of 7.3 s.
  The lease now has the request's arrival on the leader's clock. That time misses a pause of the gateway under 0.5 s, so deletes do not use it.
- Counting the earlier requests of the same gateway. With many requests in flight, each then waited for the one before it: four cases of `FlowControlTest` failed, one with 32,000 refused index operations. `WriteTimeline` now knows the request of each recent write.
- Refusing a write whose lease has ended. A gateway that is only slow would lose its bulks.
- A lease that counts from its arrival. A paused leader finds old renewals in its socket (`NO_LEASE_DEADLINE`).
- Making every later write wait, which puts normal writes behind a job.

**Tests.** `WriteLeaseTest`, and the script `feed_abandoned_bulk_revives_deleted --kill-gateway`.

**Cost.** Up to 20 small messages per second from each gateway with pending writes, and one key lookup per pending request and interval. An unversioned write that overwrites a document, or recreates an id, that another request has just written waits for one more round trip and a renewal.
In one run of 15 updates per version on a busy machine, beside about 20 increments per second of the same document, the median from `us-west` rose from 104 to 255 ms. It was 41 and 44 ms at home, and the increments took 30 and 27 ms.
The writes of a paused gateway wait for it after 1 s. A gateway of 0.4.0 sends no lease, and a leader of 0.4.0 ignores it.

**Second reading,** by an independent model. On real processes, a gateway's pause of 0.3 s overwrote none of 16 writes, against 8 of 8 under 0.4.0. At a round trip of 200 ms, the median write took 227 ms against 225, but 507 against 236 beside a counter, and 400 against 231 with three writers of one document. That was before a gateway's own earlier requests were exempt.

## A request that is overtaken twice

Each renewal is a round trip old, so a document that changes once per round trip always has a later write. A request therefore waited only once ([1360](1360-distant-bulk-starves-beside-deletes.md)), and could then replace a later write for about 100 ms.
On real processes, 400 ms apart and beside a counter, an update that was abandoned after 0.3 to 1.3 s replaced 9 of 40 sales.

**Fix.** No write is exempt now. Two rules keep that from starving anyone:

- A request that is overtaken after a wait reserves all of its remaining documents (`LeaseReservations`), and waits for one renewal from after that moment. Only requests that arrive later wait for it, so the waits form no cycle, and end at most 2 s after a request's arrival.
  The reservation ends as the owner passes each document, with the owner's lease, or 200 ms after the renewal is due. The first wait reserves nothing, so neither does a gateway that has failed by then.
- `WriteTimeline` compares a renewal with the other request's arrival, not with its record. By the records, the waiters of one document would each overtake the next, and the document would take one write per round trip. Each write carries forward the latest arrival on its document, so none hides another.

**What failed.** The first version failed `FlowControlTest`, with 13,900 refusals. Its waiters polled on separate timers, resumed in any order, and overtook each other, so the reservations never ceased. Their waits also counted as queueing, which kept the feed at low priority.
Waiters now resume at the renewal or the release, in the order of their arrival, and these waits do not count as queueing. The two changes were not tried apart.

**Not built.** A reservation at the first wait saves the owner a round trip, but every overlap of two bulks would block others. A later request could vouch for the earlier ones of its gateway, but it can be read before the close of their connection.

**Tests.** `WriteContentionTest` checks 4,200 random requests of three gateways for lost writes, refusals and latency. In `WriteLeaseTest`, the two expected failures pass, and further cases bound the delay from a failed or slow gateway. The trial above then replaced 0 of 40 sales.

**Cost.** In that trial, on a busy machine, the update of a connected client took 1.5 s instead of 0.9 s, and the slowest increment 0.74 s instead of 0.10 s.
On a route whose round trip is near 2 s or more, the renewal outlasts the reservation. An unversioned overwrite of a document that never stops changing then gets 429, where it used to succeed.

## The latency of the benchmark

The benchmark's writes rose from 16 to 50 ms at p90 after 0.4.0. The waits for a renewal suffice to explain that. They were counted in a simulated home, with its shape of load: 5,000 writes/s, bulks of 45 and single writes, Zipf(0.9) over 100,000 ids, 97,228 writes.

| gateways at home | rule | writes whose request waited for a renewal | for a reservation | simulated p50, p90, p99 |
| --- | --- | --- | --- | --- |
| 1 | either | 0 | 0 | 6, 11, 15 ms |
| 2, as in the benchmark | one wait | 13.0% | 0 | 7, 32, 69 ms |
| 2 | reservations | 6.6% | 7.5% | 7, 19, 107 ms |

Two bulks through different gateways often share a popular id, and one overtakes the other. Real processes had such waits too, in 22% of the writes before the reservations, but four cores were overloaded at that rate, so that count proves little.

Home does not ask for a renewal, and waits for the next periodic one. It has no call to a gateway, so the gateway would need a long poll. That would also shorten the time that a gateway has to read a close. It was [built later](../lease-renewals.md).

**A test of the reservations,** by an independent model tester, on real processes at a round trip of 250 ms. Of 1,108 abandoned writes, under pauses and kills of gateways and leaders, none replaced a later one. The same campaign had 46 violations without the reservations.
Beside distant writers of the same documents, home's clients completed 1.6 to 5.5 times fewer writes, and their p99 rose from about 0.13 s to between 0.4 and 0.7 s (one run each, on shared cores). Only a rule by field would avoid that for a counter.
