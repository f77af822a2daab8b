# The change feed

## The problem

A service could not follow an index. Polling by `_seq_no` misses deletes, which are what a cache purge needs. Each relay already stores every change
in order, but its event loop and disk threads also carry the read point, so consumers must cost them almost nothing.

## Where records are decoded

| option | cost for 20 consumers | verdict |
| --- | --- | --- |
| The relay filters for each request, as `DeleteScan` does | 20 decompressions of the stream on the log's disk threads | Not built: it would delay the syncs. |
| Each gateway subscribes as a shard does | One stream, but a consumer behind the cache needs a second path | Not built |
| The gateway fetches compressed batches on demand, and renders each once | One lookup per tick and gateway at the relay, and one array copy per change and consumer | Chosen |

A relay runs one disk read for consumers at a time. A `ChangeBatch` is six flat arrays, so the cache adds few objects for a young collection to copy.

## Decisions

- **The cursor** is the index's start position, a `seq_no` and its epoch. The epoch tells a restored home from the original. A bare `after_seq_no` has none, but a
  restore skips the positions that the lost history may have used, and a position inside such a batch gets 410.
- **The watermark is not enough.** The read point passes a lost or restored shard, whose searches get 503. So each watermark costs one empty lookup on the index's shards, which all consumers of a gateway share.
- **410 needs a majority.** One relay that was wiped, or is behind, says nothing about the region. The gateway asks all that respond, and answers 503 while the result is open.
- **Attribute updates had lost their shape.** A patch named `a.b`, whether the source had a dotted key or two objects, so a recursive merge would have corrupted a consumer's copy.
  A value now has a mask of the dots that are inside keys. It adds no byte to other fields.
- **Today's `_source` filter is not enough.** An operator can remove a secret from every document, and then expose the field. The feed would return the old values. So each batch
  also carries the filter of its own catalog.
- **Waiting** is one poll of the read point per gateway every 10 ms, and only while a consumer waits. A push from the relays would save 5 ms on average, for state per gateway.

## Measurements

[The manual](internals/search.md#the-capacity-of-the-change-feed) has the alternating runs. Twenty consumers take 600,000 changes/s, about 45 MB/s, for 0.23 of a core: 0.4 µs per change, where copying its 75 bytes
four times would take about 0.03. The rest was not profiled. The effect on lag is below the spread between runs. The median search got 1.5 ms slower, probably because the consumers' polls make
the otherwise quiet gateway batch its read-point exchanges.

Three earlier runs without a baseline had a delay p99.9 of 36, 44 and 88 ms, and a lag p99.9 of 109, 106 and 195 ms. The host withheld CPU time in the last.
One Python client replayed 200,000 small changes in 1.4 s, or 2.8 s with sources, from a cluster on five cores.

## The audit through a cut past retention

The audit's consumers record their replica's document after each change, and its count and sum at each cursor. Two runs of
`audit --seed 3701 --duration 3m --regions 2 --heap 512m --max-fault-duration 25s --faults cut,kill,pause,empty_disk` each had a cut of 17 s and an emptied disk. Six nodes shared five cores, which they saturated.

| further options | catch-ups past retention | highest generation | checks of the feed; expired cursors | wrong answers | lag over 3 s |
| --- | --- | --- | --- | --- | --- |
| None; no optimizing compiler | 0 | 6 | 119,973; 2 | 0 | 1,685 writes, up to 8.3 s; 4 s without a read |
| `--write-rate 100 --read-rate 4 --rebuild-interval 20s --set channel.retention_bytes=64kb` | 1 | 9 | 48,537; 5 | 0 | 21 writes, up to 4.3 s |

Both therefore exited with 1. The first cut stayed within the default retention, which is why the second run has less. After the emptied disk, green took 97 and 113 s; the cause was not isolated from the lack of CPU.

## The campaign with consumer kills

An independent model tester wrote `feed_campaign_consumer_kills.py`, and ran it on `876471e9`. All three runs passed.

| faults | saved writes | kills of the command or consumer | comparisons |
| --- | --- | --- | --- |
| TLS, a rolling upgrade from 0.4.0, a rebuild | 9,939 | 34 | 610 |
| TLS, two moves of home, an added region | 6,140 | 30 | 583 |
| Kills and pauses | 2,382 | 7 | 112 |

A planted defect, which saved the cursor before `--exec` ran, failed the campaign with 1,826 differing documents.
`--from-start` finished after 894 s and 13 rebuilds, with an exact copy of 29,730 documents. Cuts, wipes and `recover` did not run.
