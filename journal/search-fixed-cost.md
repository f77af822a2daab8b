# The fixed cost of a search

2027-01-09. **Decision:** responses cross threads in batches, and small aggregations are merged on the thread that received them.
A preference for local replicas remains a patch. A gateway saves about 7%. **The target is not reached:** 100 µs on gateways and relays beside a local copy, and 200
otherwise, at 5,000 searches/s. A gateway alone takes 287 µs at 1,200/s. Neither the target's rate nor a local copy was measured.

## Method

One region without TLS, on 5 or 6 cores of an oversubscribed host: three nodes with `log` and `relay` that use only C1, one index node, and one or two
gateways. `bench --workload marketplace --listings 6000 --shards 6 --write-rate 10`, 70 to 80 s of warm-up, then 20 s of async-profiler with kernel stacks.
Each table is **one run**. So few listings give short pages, which understates fetching and copying. The index node was still compiling.

A first attempt with ten nodes that all used C2 answered only 380 searches/s after 100 s on six cores.

## The profile before the changes

µs per search, at 1,500/s on one gateway.

| threads | total | parts |
| --- | --- | --- |
| Gateway, HTTP | 123 | Writing the response 32, `epoll_wait` 26, JSON tree 21, HTTP decoding and admission 13 |
| Gateway, transport | 60 | Merging and rendering 28, CBOR 10, `epoll_wait` 7, sending 6 |
| Gateway, control lane and event loop | 66 | Exchanges, status and heartbeats 54, starting reads 12 |
| Gateway, workers and dispatcher | 28 | Aggregations 16, of which the merge itself is 4; starting large batches 12 |
| Index node, search | 395 | Opening matchers 98, plans per shard 65, JSON and DSL 82, matching 25, fetch 22, encoding and completion 22 |
| Index node, transport | 43 | Decoding and queueing 16, sending 13, `epoll_wait` 7 |
| One relay, control lane and event loop | 105 | With C1, and with all periodic work |

We had expected repeated parsing and copies. But an index node already parses once per request for all its shards, sources are spliced unparsed, nodes send only
[their share of a page](read-path.md), and a local call is not serialized. The profile is flat: on the gateway, three kernel functions of context switches and wake-ups
take 56 µs, and no Java method takes over 4 by itself. The same JSON costs 21 µs on an HTTP thread, which wakes for each request, and 15 on a search thread, which runs batches.

## Roofline

An estimate from this profile. A search needs one read and one write of the client's socket (23 µs), and one parse and one rendering with warm caches (about 15).
A remote replica adds about 10 for two more system calls per batch and their copies. Everything else can be shared by a batch. So a gateway's floor is 40 to 50 µs, a sixth of its cost.

## Changes

An old and a new gateway served one generator at the same time, with 2,400 searches/s in all, which we assume were divided evenly. No request failed, and no check.
Each gain is the difference between the stacks of that code. One of 2 µs is 24 samples, and near the noise.

| change | stacks | before | after |
| --- | --- | --- | --- |
| Aggregations with at most 16 kB of partials, without histograms or nested buckets, skip the worker and its timer | Merge and workers | 20 | 8 |
| `SendBatch.submitTask`: the replies of one poll wake each HTTP thread once | `eventfd` writes; `epoll_wait` | 10; 54 | 8; 53 |
| A search without URL parameters does not look for each of them | `parseSearch` | 4 | 0 |
| The size of a JSON tree is estimated without branches | `estimateTreeBytes` | 3 | 1 |
| Jackson's buffers are thread-local | `RecyclerPool` | 3 | 1 |
| All | All but the compiler | 310 | 287 |

About 3 µs of the first row, the rendering, only moved to the transport's thread. The processes' CPU times were 337 and 317 µs.

The router ignores that a replica is local, and spreads each batch over all copies. With [this patch](search-fixed-cost-local-replica.patch), the local one has half the cost and gets a whole batch, while its latency is
below 20 ms. Without that limit, a few clients with slow searches would leave the other copies idle. In `RegionReadTest` it gets over 95% of the calls, and under 5% once it takes 30 ms.
**It is not applied:** its gain is not measured, and `ClusterSimulationTest` was stopped after 200 s, build included, without a result.
The gain of completing a batch of local calls as one task is not measured either.

## What remains, largest first

None of these was tried.

1. **Measure at 5,000 searches/s per gateway,** on an idle machine, with TLS, full pages and a local copy. Batches are then twice as large.
2. **Plans and matchers per shard and segment:** 163 µs, on only 6,000 listings.
3. **The exchange.** It wakes the gateway's loop and control thread, and two threads on each of three relays. Calling two relays, and the third after a delay, would save up to a third.
   A relay could answer an unchanged point on its I/O thread. Batches of 64 would make fewer exchanges above 3,200 searches/s, and lengthen the wait.
4. **One wake-up of an HTTP thread per request.** A read waits for its batch anyway, so its body could be parsed there, and a busy thread could poll once per
   millisecond. The first delays the error of a malformed request; the second delays writes.
5. **JSON and DSL on the index node:** 82 µs. A cache of compiled queries helps only repeated searches. `multi_match` analyzes its text once per field.
6. **Copies of hits.** A gateway copies each four times: into the frame, out of CBOR, into the response, and into a direct buffer.
