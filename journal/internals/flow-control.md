# Flow control

The exact rules behind [how a bulk job is treated](../../docs/writes.md#flow-control).

## The cost of a write

An [attribute update](../../docs/writes.md#attribute-updates) counts as a quarter of a write. Any other record counts as one write per KiB, and at least as one. If the mapping indexes some text more than twice, text counts once for each
field that receives it, and up to six times under an `edge_ngram` or synonym filter. A document counts at least one write per 16,384
[steps of analysis](../../docs/mappings.md#analysis), up to 256 writes. Steps beyond what it counts have a separate bound: once a connected region has yet to apply 50,000,000 of them, further such documents
wait until it has, or for 5 s. Other writes do not wait for these.

## The limit on all writes

Writers in every region are held back, down to `write.min_rate`, wherever that keeps a region within 3 s or brings it back there.
They are not held back for an outage, which slower writes would not end. A region's *baseline* is the write rate of the last 6 s throughout which it was current, or while it
was recovering from an outage.

| state | the region | the write rate |
| --- | --- | --- |
| current | has a backlog under 1.2 s, its round trip included | can rise to about three times the highest that it has recently applied, at first to about four times `write.min_rate`. From a backlog of 0.6 s on, only what it applied in the last half second counts. |
| saturated | has an older backlog | falls to what it applies, at a backlog of 1.3 s. Above that it is 65% of what it applies, or the baseline if it applies more. |
| impaired | has stalled for a second, or applies no more than `write.min_rate` | is held to 1.1 times the baseline, or 65% of what it applies if that is more, so that steady writers continue and a bulk load waits. The limit doubles in 30 s, and is five times the baseline after a minute. The region's lag grows, and the leader logs the state. A region that slows down first holds writers back for up to 6 s before it counts as impaired. |
| unreachable | has not reported for 1.5 s | is not lowered, and after 3 s is not limited |
| recovering | has reconnected or restarted with a backlog | is not limited; while the backlog is under 6 s old, it is as for an impaired region. The region counts as saturated once it could apply its backlog in 6 s, or after 12 s if it is neither catching up nor getting faster. |

- An impaired or recovering region stays so while it applies no more than `write.min_rate`, or under half of its baseline with a backlog that would take it over a minute.
- A shard that the read point has passed, as in a long replay, can make its region impaired or recovering. The link and the other shards then still limit writes while they are current or saturated.
- A new leader keeps the previous write rate until every region has reported, for at most 3 s. A shard whose replicas stop reporting counts with its last position for as long.
- Writes that were saved before a loss of speed was reported cannot be held back. They exceed 3 s if a region suddenly falls below about a quarter of the write rate.
- A region's writes become searchable in order, so all wait while a replica analyzes one document. That takes up to about two seconds at the limit on steps, and longer on a busy node.

The backlog is measured at the most advanced relay's disk and at each shard's most advanced replica. The second most advanced replicas have the same
states, node by node, so that they can take over. They limit writes only while current or saturated: a slow node slows all writers until it gets more CPU or is drained, and a
paused or restarted one that catches up does not. If a shard's other copies are all over 3 s behind, [health](../../docs/monitoring.md#health) says that none could take over.

## Low priority

A gateway groups the requests without `priority` into *flows*, by their first index, their operation types and their size: 1, up to 16, up to 128, or more operations.

| a flow | when |
| --- | --- |
| Becomes unthrottled | Most of its requests queue at home, and its pending writes stay within 3% for 1 s, or within 25% for 4 s, or are refused. The flow with the most pending writes comes first. A flow of the largest size starts unthrottled. |
| Becomes paced | Most of its requests have not queued for 1 s, or its pending writes have grown for 1 s without a refusal. |

An unthrottled flow's requests are low once they exceed its allowance: 50 writes/s while it has at most 500 pending, plus twice the rate that it has sent without queueing, saved for up to 10 s.
That rate decays while the flow stays unthrottled, within seconds if it is refused, so a paced writer that overloads a region can become low too.

A region *queues* while its backlog is 50 ms older than at its lowest in the last 10 s, or 0.2 s older than its round trip. The low class then slows by what drains
the excess in a second. Once a queue has lasted for 0.7 s, both classes together get 95% of the rate at which it drains. Otherwise that rate rises by 3%
a second, and doubles each second after 7 s without such a queue. While searches queue, the low class loses 45% of its rate each second. It keeps what normal writes leave of `write.min_rate`,
and at least a quarter of that setting. A gateway or a leader of release 0.3.0 treats every write as normal.

After 10 s in which that limit for searches causes refusals, the leader ignores their delay for 15 s. This *probe* continues while the low backlog drains, or the low class uses under 70% of its limit, so a paced feed recovers.
Each probe doubles the delay of the next, up to 160 s.

## The leader's queues

The flows of a class get equal numbers of operations, so an overloaded flow delays only its own requests. Those are served round-robin, up to 128 operations at a time, so a single write does not wait behind a large bulk. A quantum
also ends at about 256 KiB of records, which counts the whole document for an update of a large one. Between regions, requests of up to
32 KiB, of up to 320 KiB and larger ones each have their own connection.
A request whose document is expensive to analyze leaves the queue while separate threads check it, so it holds back no other.
A gateway combines concurrent single writes into one request only if each has at most 8 KiB.
A write gets 429 after `write.queue_timeout`, and is dropped once its own `timeout` ends. A normal request gets it at once if its first quantum is over a quarter of that time
away, or if the pending requests exceed 128 MiB, or 64 MiB in a heap of 1 GiB. A low one gets it at half of those bytes, or if its first quantum is
further away than `write.queue_timeout` or a third of its `timeout`. The last eighth of the bytes is for flows with a short queue.

A flow with 256 waiting requests also gets 429 while the next of them has waited for a quarter of `write.queue_timeout`. After a second of refusals it is *overloaded*:
its queue holds only about 0.25 s of writes, until none has been refused for 3 s. Its slowest requests can still take 2 s.

## Backpressure

Every queue between a writer and a replica is bounded. The log on disk decouples the regions from home, so one control loop spans them.

| stage | bound | when it is reached |
| --- | --- | --- |
| Gateway | Bytes and count of requests in flight | 429 |
| The leader's queue | Bytes, and `write.queue_timeout`. Normal requests precede low-priority ones, and each class is served round-robin. | 429 |
| Admission to the log | [Flow control](../../docs/writes.md#flow-control): the lowest rate that a region permits, from its reported backlog, and for low priority also from its search delay | Writes wait in that queue |
| The document store | Bytes that are proposed and not yet stored | Writes wait in that queue |
| A WAN link, live lane | `SendPacer`: the rate that the link delivers, and 0.5 s in flight beyond the round trip | Records wait in home's log |
| A WAN link, bulk lane | `BulkRateController`: what the live lane leaves, and at least a tenth | Chunk requests wait at the relay |
| A relay or a replica | Credit for the bytes that it has not synced or applied. Inside a region, 8 MB in flight, and at most 1 MB for a generation that does not serve. | Records wait in its parent's log |

A subscriber that falls behind therefore costs its parent disk space, never heap. Past retention, a region catches up by a backfill.
