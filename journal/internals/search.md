# How searches are executed

## A read

1. The gateway reads the point from a majority of the three relays, in an exchange that began after the read arrived. One
   exchange serves all waiting reads, and a busy gateway collects up to 32 for `search.batch_interval`.
   If the replies differ, it writes the higher one back first. A region's gateways
   together make at most 10,000 exchanges a second.
2. The catalog at that tick names the generation. The gateway sends one request to each chosen index node. Up to 16 reads of a batch
   go to the same nodes, and one in the gateway's own process is preferred while it answers within 20 ms.
3. Each shard answers from its reader at exactly that tick. A slow or failed call goes to another replica; if none holds
   the tick, the read starts again at a newer one.
4. A node compiles the query once per shard (`index.search.execution`), and executes it in batches of documents on the
   [search cache](../../docs/search.md#search-cache), with one hit count and one pruning threshold for all its shards. In each segment,
   the filters become one test of the packed rows, and the cheapest source lists the candidates: postings, the rows, or a copy of them.
5. The gateway merges the responses, and fetches the hits of the page that a node has omitted. It composes `collapse`, `top_hits`
   and `suggest` from further reads at the same tick.

In the code: `ReadRoutes`, `ReadOperations`, `RegionRead`, `SearchOperation`, `ScatterRound`, `ShardSearchService`, `NodeSearch`,
`HitSearch`, `HitPage`.

`lag_ms` needs no synchronized clocks. A relay notes its monotonic time and asks home for its commit position; the region
is fresh as of that time once the point covers the answer.

## Replica choice and overload

| situation | behaviour |
| --- | --- |
| Normal | A gateway chooses among the replicas that hold the read's watermark, by their recent latency and its calls in flight, and prefers few nodes, and one in its own process that answers within 20 ms. Each further node costs about as much CPU as searching a shard of 3 million listings, so nodes with the same groups of shards are the cheapest. |
| Several nodes answer | Each sends the sort keys of its best hits, and the sources of a little more than its expected share of the page. The gateway fetches any other hit of the page in a second round. In an order without scores, a node with a small share [collects only that share with a margin](../search-fan-out.md), and the gateway repeats the search if that was too few. |
| A node stalls or is paused | New calls avoid it within milliseconds of the first unanswered one. An idle gateway detects it after 1.5 s. A call that has taken 50 ms is also sent to another replica. Such hedges, and retries after a 429, add at most 5% to a gateway's calls, unless the node has stopped answering heartbeats. |
| No responsive replica holds the watermark | The read is repeated at newer watermarks for 3 s, and then gets 503. A call that is already at the only replica first waits up to 5 s for it. |
| A node is new, restarted or slow | It gets duplicates of searches, one at a time from each gateway, which warm it up and which no client waits for. It gets real searches as its latency approaches that of the others. |
| A read needs over 1 MB of hits, 20,000 buckets or 3 MB for sort values and its compiled query | It needs one of the node's permits: one in a heap of 1 GB, and up to six in 4 GB. Up to 256 reads wait for one, without a search thread, and further ones get 429. So do those that have waited 50 ms, once a backlog has lasted 1 s. |
| A response meets a full `transport.max_outbound_bytes`, or does not fit `http.memory_ratio` | 429, for an `_msearch` only in that item. In the first case, the gateway tries another replica. |
| Searches have queued for 10 ms | The node holds rebuilds to their [minimum share](../../docs/architecture.md#threads). Replication keeps its CPU. |
| A queue reaches `search.queue_size`, or [delays reads by 50 ms](../../docs/architecture.md#threads) after an overload of 1 s | Each gateway limits its calls to that node, and answers 429 without calling any node if a shard has no replica with room. |

## Search cache

An index node keeps *access paths* for each segment, outside the heap. Every write updates them, and each search sees them at its
watermark, so they never change an answer, and also serve queries that never repeat. They need no configuration.

| path | for a field that searches | bytes per document |
| --- | --- | --- |
| Packed rows | Filter, sort, aggregate or score by: a number, date, boolean, keyword or point | What its range of values needs: 11 bits for 1,500 categories, and up to 8 bytes |
| A grouped copy of the rows | Require a keyword or an area of | 12 to 40 |
| An ordered copy of the rows | Sort by first, or require a range of, unless the index is sorted by it | 22 to 68, of which about half is reserved for updates and takes no physical memory |
| [Combined postings](../search-operators.md), in segments from 4 million documents | Match in, alone or with up to three others | 11 for each posting of a term that one document in 16 to 4,096 has, and 8 more for rows beside it up to one in 1,024 |

| | |
| --- | --- |
| Choice | Each search estimates the time that a path saves it. The node sums these estimates per index, with a half-life of ten minutes, and builds a path in the background once it pays: a field after about 130 searches. It removes a copy whose updates cost more than it saves. |
| Memory | Up to `search.postings_cache_ratio` of the memory that the heap leaves, including running builds |
| When not everything fits | Segments that were searched in the last minute come first, then rows before copies, and then the paths that save the most time per byte. Searches read the rest from the files, more slowly, and `search_paths_incomplete_segments` stays above 0. |
| New segments | A flush, merge, peer copy or rebuild builds the index's paths before the segment is searched, from free memory only. |
| After a restart | The node has stored its estimates. It builds the rows before it serves, and the copies in the background. |
| Points in time | One shares the current paths for up to 512 ticks with writes. After that it shares only the fields without updates, and gets its own paths if its searches pay for them. They are freed after a minute without a search. |
| No paths | A field without doc values. Of an array, the rows hold only the minimum and maximum of numbers, or the bits of up to 504 keywords. A segment under 4,096 documents gets no copies. |

Searches read the paths at random, and take less CPU if `/sys/kernel/mm/transparent_hugepage/enabled` is `madvise` or `always`.

### Repeated requests

An index node reuses its response to a byte-identical request until one of the shards changes, which under writes is at
the next tick. It keeps responses in a 32nd of `search.cache_ratio`, each of up to about 35 kB by default. It
always executes a request that reads the time (`SearchTime`): through `now` in a date, a decay without `origin`, or a
`random_score` without `seed`.

### Aggregation results

When a query and its aggregations repeat, whatever the sort, page or `post_filter`, the node keeps their result in each
segment with a thousand matches or more. Later searches correct it for the documents deleted or updated since, so a cached
answer equals a computed one at the same watermark, also under writes. The results take an eighth of
`search.cache_ratio`.

These are always computed: searches with `fuzzy`, `fuzziness`, `match_phrase_prefix`, `knn` or `min_score`, and aggregations
that contain `cardinality`, `value_count`, or `now` outside a filter. In a query or filter, round `now`, as in `now-7d/d`.

## Timeouts

A search that exceeds its `timeout` gets 504, never partial results. It is cancelled when its client disconnects. Either
way, it stops within 100 ms of CPU time. The timeout starts once the gateway has a read point, and covers all rounds, waits for its threads and
retries; the items of an `_msearch` have it anew in each retry. The gateway enforces it, also if no index node answers. A lookup has `search.timeout`. The timeout of a search includes its `filter_path`; for other reads, that has `search.timeout` anew.

## The memory of points in time

Once the points keep 1/32 of the heap (16 MB of 1 GB) in unflushed segments, attribute updates and deletions, the node writes those segments and updates to disk. While it does and they keep over 5/32 (from 80 MB of 1 GB), a new point gets 429. If points older than 5 s keep that much afterwards, as with a full disk, it closes the newest, but never the last one. A write by query waits for those copies before it starts.

## The heap

A node divides 90% of its heap among the queues, buffers and caches of its roles. Unless you set them, `http.memory_ratio` and
`search.cache_ratio` therefore shrink beside other roles, the first not below 256 MB. In 4 GB, the search cache has 1,200 MB on a node
with only the `index` role, 830 MB beside a relay and a gateway, and 440 MB with all roles. Below 4 GB the queues shrink too, so that
all roles fit 1 GB, with a search cache of 48 MB. In a smaller heap, the shares can exceed it.
For 2 s after a full garbage collection that leaves over 70% of its heap in use, a node answers 429 to
requests that need over 64 KiB at a gateway, and to large reads.

`http.memory_ratio` counts bodies, their parsed form, the responses of index nodes and to clients, and per bulk item 384 bytes, its error and any long name or id. A read is also refused if its response does not fit. A bulk that has begun omits the reasons of errors that do not fit. The last eighth is kept for requests up to 64 KiB.

## The capacity of the change feed

A gateway holds requests for changes up to a quarter of `http.max_concurrent_requests`, and answers 429 beyond that. They use a quarter of its cores at most, but at least two threads.
It caches recent changes in 1/64 of its heap, up to 64 MB. `tidemark_changes_sent_total` counts the changes that it returns.

Three alternating runs of `bench --listings 200000 --shards 3 --write-rate 30000 --search-rate 300 --warm-up 35s`, each on a new `local up --regions 1 --replicas 0 --separate-roles --heap 4g`, on 32 AMD EPYC cores.
The [consumers](../change-feed-consumers.py) use one gateway, with `_source=false&size=10000`.

| | no consumer | 20 consumers |
| --- | --- | --- |
| Changes per second and consumer | | 29,900 |
| Delay behind searches, p50; p99.9 | | 15 to 17 ms; 41 to 44 ms |
| Lag p99.9 | 100, 123, 244 ms | 103, 108, 115 ms |
| Search p50 | 5.5 to 6.0 ms | 6.9 to 7.5 ms |
| Cores of the gateways | 1.11 to 1.22 | 1.36 to 1.40 |
