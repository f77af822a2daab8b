# One batch executor for all queries

2027-01-08. **Decision:** every query is compiled to plans that pass batches of up to 2,048 doc ids between clauses. A clause
that the planner does not know runs on its own Lucene scorer. Cached postings are outside the heap, on huge pages.
[search-cost.md](search-cost.md) deletes the sketches, and skips the rewriting of simple queries.

## The problem

Only conjunctions of terms and ranges had a fast path. It was 6 times cheaper than OpenSearch; thirteen other ordinary shapes
were at 0.7 to 2.0 times, and `boost: 2` made a query five times dearer. The postings of descriptions, 1.6 GB per shard of
3.3 million listings, did not fit a heap cache of 1.4 GB for two shards.

## Roofline

Measured with a C program on one core of the shared development machine, in 1 GB:

| read | 4 kB pages | huge pages |
| --- | --- | --- |
| Depends on the previous one | 606 ns | 361 ns |
| Random, independent | 44 ns | 12 ns |
| In order, per 64 bytes | 3.7 ns | 3.4 ns |

So the cost is in cache misses, and in whether they overlap. The estimates below are for one shard of 3.3 million listings in 29
segments. They take 1 ns per posting and pass, 12 ns per random read, two of those per term and segment, and 1 µs per fetched
hit. A mean query word has about 14,000 postings, a category 26,000 and a brand 66,000. A price filter, which nearly half of the
searches have, costs one random read per candidate.

| class | necessary work | estimate, µs |
| --- | --- | --- |
| Text, `and` | 2.1 words counted against the live bits and intersected; 4,000 candidates filtered | 120 |
| Text, `or` | The same, united; 20,000 candidates until the count is complete | 210 |
| `function_score` | Between those, and three functions for about 1,500 title matches | 220 |
| Text by date or price | No live counts; half read a price per match | 160 |
| Distance | 3,000 candidates from an index, joined with the postings | 90 |
| Browse | About 40,000 candidates for a count of 10,000 | 300 |
| Facets | 20,000 candidates, and three columns for 10,000 matches | 480 |

## The design

- **Plans, matchers, scorers.** A plan exists once per search and shard, and looks its term up in all segments together.
  Matchers only find documents; scorers see the survivors. Lucene's rewritten query is compiled, so sums round as Lucene's do.
- **Pruning is a property of opening a matcher.** Given a minimum score, a plan drops non-essential clauses (MaxScore), makes
  optional clauses required, and gives terms a minimum impact, which skips blocks of 64 postings. A field sort adds a filter at
  its threshold instead. The search reopens the matcher at doubling intervals. Passing the minimum through every call was the first
  sketch, but cannot change which clause leads.
- **Windows hold a number of matches, not of doc ids.** A fixed window of 4,096 doc ids would be 800 calls per clause for a term with
  1,000 postings. Dense windows are intersected as bit sets, sparse ones through a table or by binary searches in lockstep.
- **Columns** are tested last, through a sketch of 4 bits per document. A selective range or circle also contributes candidates
  from a bucketed index. A range of the index sort's field is an interval of doc ids.
- **`function_score`** bounds each function by its column's extremes over the remaining doc ids, which prunes the inner query.
- **Phrases** are Lucene's scorers behind a conjunction of their terms, on a reader that takes only positions from the files.
  Fuzzy words scan one 32-bit signature per term instead of intersecting an automaton with each dictionary.
- **Eviction** frees native memory once all earlier searches have ended. Memory that the garbage collector frees would count
  against the limit of direct buffers, and trigger full collections.
- **The deadline** is checked per batch, per 16 clauses, and per 64 positions: a phrase of 500 repeated words reads 100 million
  positions in one long document.

`ExecutorEquivalenceTest` compares random query trees and sorts with Lucene's scorers and a full sort. Over 99.9% of the scores
must be equal, and the rest within two units in the last place, because Lucene groups some sums differently from segment to segment.

## Measurements

[SearchHarness](batch-executor/SearchHarness.java) gives one thread's CPU per search on that shard, with 9% deleted documents,
20,000 to 25,000 unflushed writes and a new tick every 80 searches. It includes parsing, fetching and serializing, and no network.

On the development machine, at a load average of 100 to 170, one build varied by a factor of 2 between rounds. So builds
[took turns in one JVM](batch-executor/Alternation.java). Three consecutive periods, in µs:

| build | standard mix | marketplace mix |
| --- | --- | --- |
| d27396d | 160, 154, 154 | |
| Executor, with huge pages | | 1,032, 939, 918 |
| And sketches, dense windows, early end of ties | 191, 187, 180 | 959, 870, 850 |
| And lookups in separate short loops | 177, 173, 167 | 935, 817, 811 |

The standard mix is still a tenth dearer than before on one shard, and its two-word class by half (118 against 74 µs): it now counts
live documents, and rewrites the query. On twelve index nodes at 45,000 standard searches a second, search threads took 29 cores
before and after.

| postings, for the four text classes of the marketplace mix | µs |
| --- | --- |
| Read from the files, by the same executor | 2,534, 2,660, 2,321 |
| Cached outside the heap, 1.8 GB | 681, 678, 605 |
| The same on huge pages | 678, 676, 607 |

On that shard, 2,767 searches of both mixes and of 23 other shapes gave the same hits, scores and counts as the preceding commit
without a cache.

### Each part by itself

An otherwise idle machine of 32 cores, 22 segments, and eight JVMs at once, each without one part. Of three attempts, only one finished
for all variants within its 55 s; the figures in parentheses are from another, slower one. Differences under 7% are noise.

| build | mix | `and` | `or` | functions | sorted | distance | browse | facets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Roofline | 210 | 120 | 210 | 220 | 160 | 90 | 300 | 480 |
| **Complete** | 431 (606) | 266 | 455 | 477 | 344 | 306 | 526 | 827 |
| Without pruning by score | 501 | 286 | 569 | 779 | 349 | 311 | 541 | 835 |
| Without the column index | 448 (649) | 263 | 455 | 478 | 354 | 344 | 637 | 802 |
| Without dense windows | 442 | 267 | 465 | 488 | 349 | 317 | 575 | 824 |
| Without sketches | 403 (615) | 254 | 438 | 450 | 333 | 286 | 475 | 746 |
| Without huge pages | 402 | 254 | 435 | 450 | 324 | 282 | 496 | 732 |

So the mix is at twice its roofline. Sketches and huge pages show no gain of their own here. They should be deleted unless nodes
with several shards and a contended L3 cache show one. The standard mix took 111, 144 and 99 µs beside those JVMs, and d27396d took
70, 107 and 71 alone, which overstates the difference by an unknown amount.

[Other shapes](batch-executor/SearchFile.java) in that one attempt, with the most frequent words included, and only 500 searches each
for the compiler. [OpenSearchHarness](batch-executor/OpenSearchHarness.java) has not yet completed a run, so there is no ratio.

| µs | shapes |
| --- | --- |
| Under 400 | Ids; all listings by date, in either order; a price range by date |
| 550 to 950 | A phrase in titles, prefixes, `exists`, a negation, distance alone, `search_after`, a decay in a category |
| 1,250 to 1,650 | A keyword sort, `from: 2000`, a phrase prefix |
| 2,400 to 3,900 | Five frequent words, an exact count, a sloppy phrase as a boost |
| 8,000 | A phrase in descriptions, whose positions come from the files |
| 19,500 | Two fuzzy words. On the busy machine signatures had cut that from about 65 to 34 ms, and with a `prefix_length` of 1, scanning only that prefix cut 48, 34, 47 ms to 21, 15, 22. |

## What failed, and wrong guesses

- **The Vector API** gained 10 to 30% on gathers from the live bits (1.82 against 2.09 ns per posting, 2.06 against 2.69 with
  compaction; both include about 0.8 ns of setup), and those loops are under a tenth of a search. Without the optimizing compiler it is
  not compiled to vector instructions at all, which would slow cold nodes. The loops are plain Java without branches instead, and
  arithmetic on scores has loops of its own that the compiler can vectorize.
- **Reading and compacting in one loop** took 52 ns per document from memory, and 23 as two loops; reading 4 bits took 6 to 14. An
  [earlier attempt](search-speed-mask.patch) at the same split had shown nothing.
- **Huge pages** were expected to gain a fifth, from the table of reads. Once the lookups overlapped their misses, they gained nothing
  measurable with 1.8 GB. They are kept for nodes with 4 GB of postings and more, where that has not been measured.
- **Counting live documents only in shards with a match, and one more split loop for columns,** changed nothing in the harness (784,
  764, 720 µs before; 765, 749, 714 after both). Its one shard nearly always has a match.
- **The deadline** at first ignored the opening of a phrase's terms. An in-memory segment counts each one's occurrences then, which took
  1.1 s for 1,000 words in eight long documents.
- **Profiles of short runs** showed 12% in the query parser. It was 6% once the compiler had finished.
- **Counting field lengths in the first search** stalled nodes; see [live-statistics.md](live-statistics.md).
