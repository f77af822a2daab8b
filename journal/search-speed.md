# Search speed

2027-01-06. **Decision:** searches read cached copies of postings and doc values, and gateways batch their exchanges.
[batch-executor.md](batch-executor.md) supersedes the executor for conjunctions and the heap copies of postings.

## The problem

A search cost about 3.2 ms of CPU on 2 million listings. The goal is a fifth of OpenSearch's 2,500 to 2,800 µs.

## Roofline

One node with 20 million listings in 4 shards and 51 segments. The posting counts are means over 8,000 queries of the
standard mix. The times are estimates, from 100 ns per cache miss, 10 misses in flight, 1 ns per posting read in order,
and 0.5 µs per fetched hit.

| class | postings of the rarest term | necessary work | estimate, µs | Lucene's path | now |
| --- | --- | --- | --- | --- | --- |
| Two words, by score | 1,446 | 130 term lookups, an intersection, few hits | 15 | 1,374 | 164 |
| Word by date | 7,391; 3,383 until the count is complete | 51 lookups, a deletion bit per posting, 24 hits | 20 | 1,597 | 260 |
| Category by date | 9,777 until the count is complete | The same | 30 | 1,515 | 299 |
| Word and price, by price | 8,173 | One random read of a price per posting | 110 | 3,489 | 699 |
| Brand facet | 7,401 | One random read of an ordinal and a score per posting | 120 | 6,576 | 968 |
| Mix | | | 35 | 1,900 | 300 |

Outside the shard, 24 KB are encrypted twice, decrypted once and pass three system calls: about 30 µs if no thread sleeps.

The postings are short: about 150 per segment. So Lucene's time went to what it does once per segment and clause: the
term dictionary, weights, scorers, doc-values readers (1.1 MB allocated per search), and verifying a 4 KB block for each
of those reads.

## The design

- **Heap copies per segment and field** (`SegmentCache`). Postings become one `int` each, a doc id above a code for the
  frequency and norm, behind a hash table. Doc values become fixed-width codes. Neither depends on deletions or on BM25's
  statistics, which are applied per search, so a copy is exact at every tick. It is read through the block checksums
  once and never from the disk again, so the guarantee against corrupt files is unchanged. It takes 1,150 MB here, and is
  limited to 35% of the heap.
- **A batch executor for conjunctions** (`ConjunctionSearch`), with one threshold and one count for all segments and
  shards. It selects by the first sort value alone, and reads the tie-breakers only of the finalists.
- **Fetches skip the block checksums.** The stored value's own checksum now includes the `_seq_no`, so it also detects a
  wrong address. After a mismatch the read is repeated with block checksums, which name the file.
- **Facets count in one array**, by numbers that all segments share.

`SegmentCacheTest` compares both with Lucene's execution, including scores, totals and buckets, under writes, deletes
and merges, on older ticks, and with a cache that is too small.

## Shard CPU

Thread CPU µs per search, without network, writes or in-memory segments. All variants ran in one JVM with separate class
loaders and took turns every 500 searches; these are the last three of six rounds. Their answers had equal checksums. The
machine had a load average of 60 to 140, and the same code varied by a factor of 2 between runs, so compare within a
column. At 20 million, descriptions were cut to 20 characters to save disk, which makes fetches cheaper.

| variant | 2.5 million, 16 segments | never repeating | 20 million, 51 segments | never repeating |
| --- | --- | --- | --- | --- |
| Before | 538, 529, 482 | 611, 608, 543 | 1,953, 2,144, 1,900 | 2,148, 2,453, 2,145 |
| Before, without block checksums (not safe) | 396, 367, 373 | 457, 432, 429 | 1,566, 1,742, 1,454 | 1,745, 2,009, 1,650 |
| All changes, but `search.cache_ratio: 0` | 410, 385, 385 | 497, 472, 463 | 1,716, 1,826, 1,490 | 2,115, 2,344, 1,880 |
| Executor and heap copies | 166, 150, 154 | 180, 164, 167 | 459, 513, 433 | 481, 574, 468 |
| **And the fetch, overlapped lookups, facet array** | 103, 104, 102 | 117, 119, 115 | 303, 366, 300 | 328, 415, 332 |
| And [filtering through a mask](search-speed-mask.patch) | 112, 104, 125 | 126, 116, 142 | 311, 374, 319 | 338, 419, 350 |

The three changes of the fifth row were not measured apart. Without heap copies, category by date is a fifth to a third
slower than before (2,089 against 1,521 µs), so a node whose data is far beyond the cache gains little.

## The rest of the path

With the shard cheap, the largest cost was the read-point exchange: three calls for nearly every search. The profile of
everything else is flat, and mostly the price of waking a thread with cold caches. So the remedy is batching.

Process CPU µs per search without the JIT compiler, at 3,000 searches/s and 100 writes/s on 2.5 million listings, with
TLS. Two gateways, three relays, one index node, three log nodes and the generator shared five cores. The figures include
the processes' idle cost. A switch in a temporary build alternated the variants every 4 s, four times.

| variant | gateways | index | relays | sum |
| --- | --- | --- | --- | --- |
| No batching | 375, 386, 394, 375 | 273, 285, 308, 291 | 256, 274, 264, 256 | 904, 944, 966, 923 |
| One exchange per 5 ms | 294, 250, 303, 295 | 269, 239, 283, 271 | 157, 131, 167, 157 | 720, 620, 753, 724 |
| And a batch runs on one search thread | 333, 207, 289, 308 | 289, 186, 241, 267 | 188, 115, 159, 166 | 809, 508, 690, 741 |
| **The same with 10 ms** | 280, 199, 287, 257 | 280, 200, 261, 250 | 149, 98, 143, 130 | 709, 497, 691, 636 |
| The same with 20 ms | 234, 206, 220, 206 | 237, 219, 229, 226 | 117, 106, 110, 104 | 588, 531, 558, 536 |

- The interval adds half its length to the mean latency on a busy gateway. A batch also starts at 32 reads, so above 3,200
  searches/s per gateway the wait shrinks. Clients that wait for each response would be limited to one search per
  interval, so three equal batches in a row make that size count as full.
- Running a batch on one thread is within the noise here. Relative to the log nodes' CPU in the same seconds, which
  does not depend on the variant, it saves the index node 3 to 15%. The guess was 30%.
- A gateway with one HTTP thread used a tenth less CPU than one with four. The count is unchanged, since those threads
  also do TLS handshakes and small bulks.

Replicas are now chosen by their squared recent latency times their calls in flight. In the simulation, a replica that
takes 30 ms beside one that takes 1 ms gets under 1% of the calls, and its share returns when it recovers. A node with a
cold JIT is such a replica. When all nodes are cold and the full rate arrives at once on saturated cores, searches still
get 429: here for most of a minute.

## Not built, and wrong guesses

- **A cache of whole responses** is exact only at one watermark. A simulation of the mix gives 3% hits at 1,000
  searches/s per gateway, and 8% at 7,500. Per-segment match lists would last longer, but an exact total needs every
  cached match checked against the deletions, which is most of what the date classes cost now.
- **Verifying a block only once** would have saved at most a quarter (second row), and weakened the guarantee.
- **The mask.** A profile showed 8% in a method that does almost nothing, and the guess was that stores with a
  data-dependent address serialize the cache misses. Removing them gained nothing. The method changed between
  profiles, so the samples were probably misattributed from an inlined loop.
- **JVM options.** Without the vector module the first round was no faster. Transparent huge pages were within the noise.
  Garbage collection is about 1% of a warm node's CPU, so the collector is unchanged. Netty's leak detection, 1% of a
  gateway, is off.
- The first end-to-end profile was of unoptimized code: `local up` selects the simple compiler on four processors.

## Left

Disjunctions, phrases, boosts and `search_after` still use Lucene's path with its block checksums. The shard is about
eight times above the estimate on this loaded machine; its profile is led by random reads of columns and hash slots.
