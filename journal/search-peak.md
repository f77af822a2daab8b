# Searches at the peak

2027-01-06. **Decision:** gateways limit their calls to a node that refuses searches. [search-cost.md](search-cost.md) reverses "No result cache".
[batch-executor.md](batch-executor.md) supersedes the shard figures, [aggregations.md](aggregations.md) the aggregations, and
[cpu-scheduler.md](cpu-scheduler.md) and [read-path.md](read-path.md) the rest of "Overload".

## The problem

A distant region must serve 45,000 searches/s on 20 million listings. On separate machines (97da364), 4,500/s took about 4
index cores and 1.7 gateway cores. At 11,000/s on the same 24 index cores, goodput fell to 5,200/s and the region's lag
passed 3 s.

All other figures here are from six cores of a shared host with a load average of 25 to 80, on which the same code varied by
a factor of 1.8 between runs. **Nothing here ran above 9,000 searches/s offered, or on separate machines.**

## Where the CPU went

Real processes with TLS, one shard of 3.3 million, 7,000 searches/s, no writes; µs per search, from one profile.

| process | total | largest parts |
| --- | --- | --- |
| Index node | 246 | Postings and columns 106, fetch 42, parsing 20, serializing 12, transport 28 |
| Gateway | 163 | Writing the response 41, the index node's response 40, exchange and dispatch 25, `epoll_wait` 13 |
| Generator | 156 | I/O threads 92, checking a tenth of the bodies 35, scheduling 25 |

Only the first part grows with the data, so at six shards it dominates. The rest of the index node's cost, and about 40 of
the gateway's, is paid again for each node that a search calls. The gateway's profile is flat.

## Shard CPU

One JVM opens that shard six times, with separate heap copies, 15% of the documents deleted, and 15,000 documents in memory
per shard: 180 segments, and new readers every 500 searches. Thread CPU µs per search of the standard mix. The code variants
ran in separate class loaders and took turns; their answers had equal checksums.

| variant, each on top of the previous | three rounds | own gain |
| --- | --- | --- |
| Before | 642, 588, 612 | |
| Segment list, cache entries and BM25 statistics once per tick; deletions tested without a branch | 606, 542, 559 | 7% |
| Long in-memory posting lists copied to arrays | 592, 510, 511 | 6% |
| A range on the sort field decided from 64 samples per segment | 556, 442, 471 | 9% |
| A later run: before, and after all changes | 508, 634, 501 and 409, 478, 390 | 22% |
| The same, without the 14 segments per shard under 20,000 documents | 330, 364, 326 | 20% |

| transparent huge pages, separate JVMs, alternating | first pair | second pair |
| --- | --- | --- |
| Off | 470, 416, 405 | 438, 413, 573 |
| On, as in the table above | 324, 331, 320 | 321, 417, 331 |

[An earlier test](search-speed.md) found huge pages within the noise, at a higher load average. The remaining profile is
cache misses: columns 15%, deletion bits 12%, term lookups 15%, fetches 12%.

A small segment costs about 1 µs per search, so halving the segment count would save a fifth of the shard CPU, or 4 cores
of a region at the peak. Every copy in every region would pay for the merges, and that cost was not measured, so the merge
policy is unchanged.

## No result cache

- **Whole responses** are exact for one tick. From the pool's Zipf distribution, a gateway with 9,000 searches/s and 50 ms
  ticks would hit 7%; routing each query of the region to one gateway, 13%. That is arithmetic, not a measurement.
- **Match lists per segment** outlive ticks, and would hit 25 to 32% on a node with 5,600 calls/s, if kept for 10 to 60 s. A hit
  saves the term lookups, intersections and ranges, about a third of the shard's profile. It still needs the deletion bit of
  every match for an exact total, the sort values, and the fetch. That is an estimated 10% of the shard CPU, for heap that
  the postings need more.

## Serial parts and bytes

These were found by reading profiles and code; their gains were not measured apart.

- Every batch of reads started on the thread that receives exchanges and heartbeats: 25 µs per search with one call. Large
  batches now start on a pool.
- A peer's three lanes took consecutive I/O threads. With three threads, as on six cores, all searches used the same one.
- A node fetched its expected share of the hits plus 3.5 standard deviations: 17 of 24 on each of three nodes. With 2.25 it
  is 14, and by the binomial distribution 1% of the searches with a full page are repeated (2% on six nodes).
- The generator now uses epoll, and wakes at most every 0.4 ms.

## Overload

The collapse had three causes.

1. **A search that one node rejected had already used the others.** A gateway now limits its calls to a node that has
   rejected one, and rejects a search before any call.
2. **Search threads took the CPU from live apply.** After 100 ms of queueing they are replaced by threads at nice 9. A fixed
   low priority would also delay searches on a node that is merely busy.
3. **Each overdue request opened a TLS connection.** The client now opens 25 a second per pool after a burst. This makes a
   stall milder for the server, so both columns below use the new generator.

Four index nodes with 400,000 listings pinned to one core, 3,000 searches/s offered, 200 writes/s, `search.queue_size` 400,
after only 35 s of warm-up. Two runs each, alternating. The versions also differ in other work.

| | before | after |
| --- | --- | --- |
| Apply stage p99, ms | 1,253, 1,270 | 432, 326 |
| Latency p50 of answered searches, s | 28.4, 30.0 | 1.0, 9.0 |
| Searches that timed out or got 503 | 30,652, 44,188 | 0, 0 |
| Searches that got 429 | 3,424, 0 | 41,048, 42,280 |
| Answered, per second of the schedule | 699, 35 | 285, 175 |

The 699 were answered up to 30 s late. With 65 s of warm-up, no writes and 6,000/s offered, the new version answered 1,616/s
with a p99 of 893 ms (one run). Unloaded, a search had cost those nodes about 600 µs, so that is the capacity of the core.
**A cold JIT compiler on saturated cores remains the slowest state**, and lasts minutes.

Two bugs appeared on the way:

- A saturated gateway's handshakes timed out after 10 s while its requests took under 2 s, and each timeout failed every
  queued request of the client. Connections waited in the listen queue, behind an I/O thread. The gateway now accepts on a
  thread of its own, and the client keeps its queue while other connections answer. It was seen once and not reproduced.
- Four requests got no response when a stall used spare connections that had been opened 30 s earlier and never used. The
  gateway closes those at that age. The client now uses each new connection at once.

## Cold and stalled replicas

A restarted node had a latency estimate of zero, so it attracted a burst of calls; after that it got almost none, and stayed
cold. It now starts at the slowest estimate, and each gateway keeps one duplicate call in flight to it. In `ScatterSessionTest`
no read waits for its first 30 calls of 100 ms. The time since a node's last response now counts as latency.

At 1,500 searches/s on real processes, in one run, the slowest search took 88 ms while an index node was paused, 103 ms
while a relay was, and 148 ms when an index node was killed. It took 352 ms while that node's JVM started on the same six
cores, and at most 115 ms once it had joined. Seconds of the warm-up without a fault reached 278 ms. The four lost requests
above are from this run.

## Sorts and wide aggregations

The first five rows are thread CPU on one shard of 3.3 million, with equal answers. The last two are response times of real
processes on 400,000 listings in two shards, with nearly as many sellers. OpenSearch was not run again.

| request, ms | before | after | change |
| --- | --- | --- | --- |
| All, oldest first | 193, 255, 398 | 1.3, 0.6, 0.5 | Extremes of each 64 documents, last block first |
| All, by a keyword | 152, 94, 95 | 5.5, 3.8, 3.1 | A term range as the competitive filter |
| `search_after` by price | 70, 78, 70 | 2.2, 1.0, 1.5 | The filter had no bound at `search_after` |
| `search_after` by date | 46, 42, 43 | 0.6, 0.2, 0.2 | Block extremes |
| `search_after` in a category | 4.7, 4.5, 5.6 | 0.4, 0.7, 0.9 | The conjunction executor |
| Top 10,000 sellers | 2,055, 2,337 | 600, 663 | Counts by ordinal, merged and sent as sorted runs |
| Top 10 sellers | 1,835, 1,790 | 237, 232 | The same |

Block extremes for every numeric sort made "all, by price" slower, 3.3 against 0.7 ms, so only the index sort's field uses them.
A wide aggregation whose counts tie still runs twice. One with sub-aggregations, a key filter or another order still has an
object per bucket, and the distance sort is unchanged.

## A mistake

The first two profiles were of unoptimized code again: `-XX:ActiveProcessorCount=4` in `TIDEMARK_JAVA_OPTS` also reaches
`local up`, which then selects the simple compiler.
