# The fixed cost of a search

2027-01-09. **Decision:** the reads of a batch go to the same nodes in groups of 16, and a fast local replica is preferred. Responses cross threads in batches, and small
aggregations are merged on the thread that received them. One thread per search, and fewer polls, gained nothing and remain a patch.

**The target is missed.** At 5,000 searches/s with TLS, a gateway takes 274 µs with three remote shards, and 164 beside a local copy. The relays add about 33. The targets for both roles together are 200 and 100.
Those figures are from [the second pass](#the-second-pass).

## Method of the first pass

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
A remote replica adds about 10 for two more system calls per batch and their copies. Everything else can be shared by a batch. That gave a floor of 40 to 50 µs, which [was too low](#what-remains): it omits TLS and full pages.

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

## The second pass

Several builds ran as gateways of one cluster, with TLS, each configured for four cores, on 7 or 8 cores of a shared host. They took turns at 5,000 searches/s, from an open-loop
generator with 800 connections. The tables have thread CPU time without the compiler, in three windows of 6 or 7 s. There were 60,000 listings, no writes, and `timer_scale: 5`.
The generator repeated 100 marketplace searches with 8 kB per response, so that the index nodes' response cache left CPU for the gateways. It checked only the status.
The cores were 75 to 87% busy in the remote layout, so its latencies say nothing.

| µs per search | gateway; 3 shards, 4 copies | those 12 index nodes, with C1 only | gateway beside a local copy |
| --- | --- | --- | --- |
| Before | 285, 286, 282 | 785, 818, 784 | 193, 193, 196 |
| **Groups of 16, and the local replica** | 276, 269, 274 | 648, 644, 657 | 164, 166, 164 |
| And one thread per search, on two HTTP threads | 243, 250, 247 | 732, 712, 681 | |
| And at most one poll per millisecond | 246, 247, 240 | 730, 724, 699 | |
| *A second run:* groups of 16 | 279, 259, 266 | 623, 635, 639 | |
| One thread per search and groups of 20, on two HTTP threads | 247, 229, 241 | 608, 579, 644 | |
| The same on three | 271, 268, 261 | 677, 633, 610 | 176, 176, 179 |
| And batches of 48 | 253, 245, 243 | 606, 588, 572 | |
| *A third run, with batches of 48:* groups of 20 | 277, 271 | | |
| And at most one poll per millisecond | 274, 274 | | |
| One thread per search, on three HTTP threads | 272, 267 | | |

The third run's first window is omitted, because the gateways were still compiling. Three relays with C2 took 33 µs per search above their idle cost.

- **Groups save the index nodes' CPU, and little of the gateway's.** A batch had made 12 writes, and now makes at most 6. In `RegionReadTest`, 45,000 reads/s at 85% of 12 simulated nodes'
  capacity have a p99 of 11.9 ms without groups, 11.8 with groups of 8, and under 15 with groups of 16.
- **The local replica** has a quarter of the cost, and gets a whole batch, while its latency is below 20 ms. Without that limit, a few clients with slow searches would leave the other copies idle.
- **[One thread per search](search-fixed-cost-one-thread.patch)** gives each HTTP thread its own connection to each index node, and resumes a read there after the exchange.
  We expected a third, from fewer cache misses and hand-offs. It saves a tenth on two threads, which would limit a gateway of four cores to about 9,000 searches/s. On three, the groups shrink and the gain is gone. It is not applied.
- **Fewer polls,** in the same patch, removed up to a third of the HTTP threads' wake-ups, and no measurable CPU time.
- **Batches of 48** save about 7%, and raise that simulated p99 to 16 ms. The region's p99 is over its target too, so they are not applied.
- **A node now sends 12 hits of a page of 24 from three shards, instead of 10.** By the binomial distribution, 8% of the full first pages then need a fetch, instead of 40%. In these runs
  14% of the searches had a second round, later pages included. Its effect on latency was not measured.

A first attempt loaded two gateways at once. It saturated the cores, and both took the same time.

## What remains

The profile of the one-thread gateway, with 266 µs under the profiler, is flat:

| part | µs |
| --- | --- |
| Sockets and TLS: writing the response; writing calls; all reads | 34; 24; 27 |
| The exchange and heartbeats | 23 |
| CBOR | 25 |
| Merging and rendering | 29 |
| JSON and the search's definition | 14 |
| HTTP codec and admission | 13 |
| Futures, routing, limits, frames, timers and collections | 77 |

The first row is the roofline of this protocol on this machine: 85 µs, of which the loopback's receive path is about 20. None of the following was tried:

1. A codec for shard requests and responses that copies no hit, for up to 25 µs.
2. Calling two relays, and answering an unchanged point on a relay's I/O thread, for up to half of the 50 µs that exchanges cost both roles.
3. Routing equal searches to one copy, which would raise the hits of its response cache, but break up the groups.
4. In an overload, the hedge timer visits every overdue round each 10 ms. That took 27 µs per search on separate machines.
