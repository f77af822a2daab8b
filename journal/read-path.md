# The path of a read

2027-01-08. **Decision:** a read is one state machine (`RegionRead`) with one attempt at a time. Its calls follow one rule (`ScatterRound`): a
failed or overdue call is replaced once. Gateways limit their calls to a node that sheds. A batch of reads shares packets. Nodes send about
their share of a page's hits, and the gateway fetches the rest. Responses are not compressed.

## Problems

- Six mechanisms retried a read, and two of them could be removed with every test passing.
- The router knew only a replica's newest tick. In the simulation, a replica that lacked the point still got 47% of the calls.
- At three times capacity, a facet search with two rounds got no answer at all.
- In [fault run 6](fault-campaign.md), searches took 7.2 s while one copy was paused for 7 s.
- At 45,000 searches/s, the gateways' machines used 27 cores, over half of them outside the JVM.

## Run 6 was an overload

We had guessed that reads waited for the paused node, because only it held the point. That was wrong: in a simulation of that case, with instant
failure detection, the old gateway's slowest read took 151 ms. `pinned_region.py paused-copy` at 2,000 searches/s did reproduce the long searches.
Both index nodes ended with over 2,000 queued reads. A queue that is bounded only by its length of 4,000 holds many seconds of work on a node that is
short of CPU.

| one run each, on an oversubscribed host where both were overloaded throughout | `d27396d` | now |
| --- | --- | --- |
| Answered searches: p50, p99, maximum, ms | 2,228, 9,962, 12,649 | 160, 602, 1,155 |
| Maximum lag, ms | 5,800 | 782 |
| Refused searches | 26% | 37% |

The second column includes the index node's shedding by delay, and other work of that day.

## Controllers and constants

| before | after |
| --- | --- |
| Failover, hedge, `retryAtNewerPoint`, abandon | One rule, evaluated after each response and by one timer |
| `retryWithin` with three timeouts, `retryOnce`, a second concurrent attempt | One deadline, which starts at the first failure, beside the client's freshness timeout |
| A budget for hedges; unlimited retries after a 429 | One budget for both |
| Three cost penalties and a factor for further nodes | A filter for responsive holders, and a greedy set cover |
| Latency estimate, probes, call limit, exchange batches | Kept; the limit has another law |
| 29 tuning constants in `gateway.read` | 23 |

Each of 25 mutations that disables one branch of routing, limiting or replacing fails a case of `RegionReadTest`. One survived at first, the
preference for nodes with more shards, and its test was rewritten.

The exchange names the replicas that *lack* the point, not its holders, so the list is normally empty. It is capped at 32 and is only a hint.

## Overload

If three nodes each shed two thirds of their calls, almost no search gets all three answers. So the gateway has to refuse first. The table has the goodput at
three times capacity in `RegionReadTest`: 6 gateways, 12 nodes that shed at 200 ms, and 3 calls per round.

| law of the per-node limit | calls of 2 ms | 20 ms | 10 ms, two rounds |
| --- | --- | --- | --- |
| Old: 7/8 of the calls in flight at each rejection, at least 16 | 86% | 5% | 14% |
| Minus 1/2 for a rejection, plus 1/100 for an answer, at least 1; later rounds exempt | over 90% | 87% | 85% |
| **And it lasts while it binds any choice of a node** | 97% | 97% | 96% |

The slowest answer took 232 ms. In the second row, the limits of nodes that were not chosen expired, and those nodes then drew every call. A cold cluster
showed another flaw: a limit near 1 grew too slowly once the nodes became fast. A first round under 50 ms now raises it by 1/2.

### On real processes

[overload.py](read-path/overload.py) runs `terms` with `avg` over 500 equally frequent values: 900,000 documents, two copies of three shards, and six index
nodes with one search thread each. Three runs each, alternating, on an idle machine with 32 cores. Loads are relative to each version's own capacity. The
columns also differ in the aggregation code and in the index node's queue.

| | `d27396d` | `f3f851a` |
| --- | --- | --- |
| Capacity with 24 clients, searches/s | 42, 52, 53 | 156, 136, 160 |
| A node paused for 7 s at 30% load: slowest search, ms; none failed | 120, 112, 130 | 43, 89, 67 |
| The same at 90% load, which is run 6's case: slowest answer, ms | 3,811, 5,774, 6,323 | 538, 455, 712 |
| ... answered within 500 ms; the new version refuses nearly all others | 13%, 13%, 7% | 69%, 79%, 68% |
| Three times capacity, first 4 s: answers within 500 ms, as a share of capacity | 7%, 7%, 9% | 110%, **84%**, 98% |
| ... slowest answer, ms; the client's timeout is 10,000 | 9,988, 9,996, 9,970 | 470, **716**, **649** |
| The next 8 s: answers within 500 ms | 0%, 0%, 0% | 107%, 114%, 104% |
| ... slowest answer, ms | 10,001, 10,000, none | 432, 432, 425 |

Shares above 100% mean that the 24 clients underestimated the capacity. Answers exceed 500 ms at the start of an overload, because a node sheds only after a
second of it. That delay keeps a collection or a burst from costing any search.

## Where a search's time and CPU go

Separate machines with TLS: 20 million listings, 30,000 writes/s, 36,000 searches/s, 12 index nodes and 12 gateways. Their network runs through
tunnels that use the machines' own cores. The means of one gateway's `read_stage_seconds`, over several of the variants below:

| stage | ms |
| --- | --- |
| Waiting for the batch | 5.3 |
| Exchange, which is about one round trip | 5.8 |
| First round: the slowest of three calls, of which execution is 0.1 to 0.4 and queueing 0.3 to 1.3 | 15.3 |
| Fetch: 9.9 ms for 37% of the searches | 3.7 |

Parsing is 4% of an index node's JVM and 3% of a gateway's, and array copies are about 3% of each. Both were left as they are.

[A temporary build](read-path/variants.patch) changed the variant every 4 s, four or five times each. The table has medians. The JVMs' cores vary by
about 3 between windows, and p99 by a factor of two; the cores outside the JVMs vary by about 0.5.

| variant | kB | packets | cores outside the JVMs | JVM cores | p50, p99 ms |
| --- | --- | --- | --- | --- | --- |
| 14 hits from each node, as before | 40.7 | 6.0 | 21.8 | 68.3 | 24, 88 |
| The same with `SendBatch` | 40.5 | 4.6 | 20.4 | 67.8 | 23, 77 |
| The same with 10 hits and a fetch; the base of the rows below | 34.9 | 4.9 | 20.3 | 66.7 | 24, 81 |
| 8 hits | 33.0 | 5.4 | 20.9 | 68.7 | 27, 90 |
| No hits before the fetch | 32.7 | 6.2 | 22.5 | 70.7 | 34, 118 |
| Responses in zstd, level 1 | 25.4 | 4.9 | 19.4 | 73.5 | 28, 108 |
| One copy of each shard for a whole batch | 34.8 | 4.3 | 18.6 | 67.4 | 24, 88 |
| Batches of 3 ms, not 10 | 35.0 | 5.6 | 22.5 | 68.8 | 24, 79 |
| A hedge after 15 ms, not 50 | 35.9 | 5.3 | 21.0 | 70.5 | 31, 94 |
| Nodes hold responses for up to 4 ms, not 1 | 34.8 | 4.7 | 20.1 | 67.3 | 24, 81 |

Bytes and packets are per search, through its gateway. We had estimated 66 kB and blamed the bytes, and expected the fetch to save 5 to 14 cores. But many
pages have fewer than 24 hits, and a packet costs as much as 10 kB: about 29 µs against 3 µs per kB, both ends together. **On three nodes the fetch saves nothing
measurable.** It stays because it replaced the repetition of 2.4% of the searches, and because by arithmetic 20 nodes now send 40 hits for a page instead of 100.

## Thresholds are not shared

Sharing the page's lowest score between nodes needs a round trip before the search, which costs more than the search. Without one, a node could collect
only its expected share of the page. On three nodes that is 17 hits instead of 24, and each shard's own term statistics can put a whole page in one shard.
[search-cost.md](search-cost.md) has a measurement of the second.
