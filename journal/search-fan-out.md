# The cost of many shards and nodes

2027-01-10. The same 20 million listings cost 1.42 ms per search in 3 shards, and 4.9 ms in 72 shards on 12 nodes. The target was half of each, and half of
a gateway's 0.3 ms.

**Decision:** a node collects only its share of a page that is sorted by fields, searches its largest segments first, and decodes a list of terms once per call.
**These changes miss the targets:** they save 7% in 72 shards. No fixed cost is large, so each of the redesigns below was bounded or measured at 1 to 5%.

## Where a call's time goes

One of the 12 nodes, in [ShardBenchmark](planner/ShardBenchmark.java) with `-DlistingCount=1666666 -DshardCount=6 -DindexShardCount=72`: six shards of 278,000 listings, each with segments of about
245,000, 31,000 and 1,000 documents and one in memory. Release 0.5.0 takes 417, 477 and 435 µs per call, which times 12 is the cluster's figure. The split is from a sampling profiler.

| part | µs | what bounds it |
| --- | --- | --- |
| Matching, scoring and aggregating | 150 | [The operators](internals/search.md) |
| Term lookups in mapped files | 69 | About 170 lookups. 29 µs are cache misses that already overlap. |
| Opening matchers, without lookups | 60 | About 2 µs for each of 30 openings |
| Parsing | 41 | Cold code; see below |
| Fetching 4 hits | 28 | A third is the token table of each shard, 1 MB that the search has evicted |
| Plans for six shards | 22 | |
| Lookups in memory segments; live counts | 20; 15 | Dependent cache misses |
| Sort values of 24 hits; encoding | 11; 6 | |

By size, the six large segments take 163 µs with most lookups, the middle ones 52, the smallest 16, and those in memory 37.

### Why a cluster takes more than the harness

A real index node with six shards of 100,000 listings took 575 µs per call in its search threads, at 780 searches/s on a core of its own. That is one profile.

| not in the harness | µs per call |
| --- | --- |
| Parking and waking search threads | 20 |
| Completing the futures and waking the transport, apart from encoding | 10 |
| The queue, the response cache and the list of segments | 12 |
| Parsing with colder caches: 66 instead of 41 | 25 |

Three such calls explain 200 of the 370 to 550 µs between the harness's 1.05 ms and the cluster's 1.42 to 1.60. The part that falls with load agrees with the cluster being cheaper at saturation. The rest was not attributed.
**The compiler is a further cause:** the harness took 1,003, 698 and 512 µs in the three passes after its first 29,000 searches, and was steady only after about 120,000.
`rig/scripts/pinned_region.py` now prints the CPU time per search of real processes, and the compilers' cores beside it.

## Changes

Switches in one process alternated every 200 searches, in three passes of 3,000 or 4,000. The machine was shared, and passes differ by up to a third, so gains under 3% are near the noise.

| change | gain of a call |
| --- | --- |
| A node collects its share of a page without scores: 10 hits instead of 24, or 24 instead of 120 | 4%, and 15% of `browse`. Responses are 6% smaller. |
| The largest segments of all shards come first | 3% in one run, and none in another |
| A list of four or more terms is looked up per segment, when that segment has candidates | 2% in one run, and none in another |
| The check for a rewrite, and each list of terms, is shared by the shards | Plans take 12 µs instead of 22, in profiles. |
| A dictionary's bucket is verified only for an absent term, since an entry has its own checksum | About 3 µs, in profiles |

**A truncated list stays exact.** The node says that it was truncated. The gateway merges the lists, and repeats the search exhaustively if such a list ends before the page does.
That happened in 13 of 145,000 searches. A gateway of 0.5.0 does not ask for truncation, and a node of 0.5.0 ignores the request, so no cluster version is needed.

**Scores are not truncated,** although that would gain another 2 to 3%. A shard's statistics shift all of its scores alike, so among nearly equal hits one shard can have the whole page.
Repeating only that node's call would, by estimate, cost as much as the others save.

### On real processes

Three alternating runs of `pinned_region.py steady` on an idle machine with 32 cores: 5 million listings in 72 shards on 12 nodes of 2 cores, 7,500 writes/s and 2,000 marketplace searches/s,
for 14 s after 68 s of warm-up. The new build had these changes and the new owner of a node's threads, and none of the new operators.

| | 0.5.0 | new |
| --- | --- | --- |
| Search threads, µs per scheduled search | 4,923, 4,868, 4,904 | 4,592, 4,560, 4,359 |
| Gateways, with the writes | 887, 888, 895 | 834, 826, 792 |
| Refused searches of 28,000 | 868, 1,562, 995 | 1,340, 274, 0 |

The nodes were still compiling, with 0.1 to 0.3 cores each, which caused the refusals. A quarter of the listings cost as much as all of them had on separate machines. 23% of the searches had a second round.

**Three shards were not timed.** There a node collects a whole first page and has one shard, so these changes should gain little.

## A long list of terms

A `must_not` of 5,000 sellers intersected the list with each segment's dictionary by binary searches, and read the postings of every seller. Looking them up by hash saved only a fifth, with the first compiler alone.
`TermValueMatcher` now compares the candidates' own values with the list, if it has more than two terms for each candidate.

| 300,000 documents, 3,000 candidates; three alternating runs on shared cores | 0.5.0 | new |
| --- | --- | --- |
| Search threads, ms per search | 20.6, 23.6, 24.3 | 5.7, 6.0, 5.7 |
| Median latency, ms; about 5 without the list | 26, 32, 34 | 14, 13, 13 |

The CPU times also include one search with 500 sellers and one without a list for each three. The gateway and the node each still sort the list, for about 1 ms.

## Time and the response cache

The response cache compared a hand-written list of a request's components, which had omitted one. It now uses the record's own equality. Three rules had guessed from the JSON whether a search depends on the time,
so "snow" was never cached. Every read of the time now goes through `SearchTime`, which records it.

## What did not pay

- **Parsing once, on the gateway, or once per shape.** Parsing takes 46 µs after a search, 28 for the next body, 22 from the third on, and 16 in a row of 200. So its cost is cold code, and `ParseQueue` already halves it on a busy node.
  A node would still build Lucene's queries from a compiled form, and parse the sort and the aggregations. We estimated a gain of 19 µs per call, for 13 µs on the gateway and a second definition of each query. It was not built.
  The parts that repeat within a shape, such as functions, aggregations and the sort, take 9 µs, and recognizing them about 3.
- **One plan for all shards.** What remains of the plans is 12 µs, and weights must stay per shard.
- **[A cache of dictionary entries](search-fan-out/entry-cache.patch)** on the heap, with a term's entries of all segments side by side. Without the generator's pool it had 41% hits after 80,000 searches, and lookups took 59 µs instead of 68: 2% of a call, for 32 MB.
  The terms that hit were the cheap ones.
- **[Loading the sources of all hits first](search-fan-out/source-prefetch.patch)** took 43 µs instead of 48 for about ten hits: 1% of a call.
- **A first pass over a source's tokens,** so that their cache misses overlap, took 7.0 µs instead of 8.9.

## The gateway

No change here addressed it, apart from merging the nodes' sorted lists only up to the end of the page. One profile, without TLS, with two index nodes and 950 searches/s, so with small batches:

| part | µs per search |
| --- | --- |
| Kernel | 85 |
| Netty | 49 |
| CBOR, of which about 14 for exchanges | 40 |
| `gateway.search`; `gateway.read`; JSON | 18 each |
| Transport; futures | 15; 14 |
| Everything else, in parts of under 11 | 63 |

Kernel and Netty alone are 42%, and no Java method takes over 8 µs. A codec written for the two search messages would save at most 26 µs of 320, and would repeat their components by hand. [The earlier passes](search-fixed-cost.md) found the same.

## What stands in the way

A call visits 24 segments and looks up eight terms in each. Exact scores need every one of those lookups, because each shard has its own statistics over its live documents. The cost follows the number of shards and nodes,
so the remedy is the layout: one large shard per node, and as few nodes per copy as hold it. Two smaller steps remain, at about 2% each: one token table for all shards of an index on a node, and overlapping the lookups in memory segments.
