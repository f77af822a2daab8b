# Search execution

2027-01-06. **Decision:** one collector per node, ties broken by the index sort and `_seq_no`, and sources in doc values.
[batch-executor.md](batch-executor.md) supersedes the execution of queries, and [read-path.md](read-path.md) the spare hits.

## The problem

Searches are most of the cores at peak: 200,000 a second, 24 hits each, on shards that get a new small segment every
100 ms. Measurements made before the design, with plain Lucene on one shard of 2.5 million listings, showed where the
time goes: 1,735 µs per search by default, 1,000 with an index sort on the date, 591 with `_source` in binary doc
values. What a distributed search adds is work that is repeated per shard: a top-k queue, a count to 10,000 and a fetch.

The choices below follow from those figures and from counting operations. Their separate gains have not been measured.

## One collector per node

A node gets one request for all its shards and runs one collector over all their segments, so the bottom of the queue
and the hit count carry over. Weights stay per shard: with statistics per node, a score would depend on which shards
the router happened to group.

Lucene's `TopFieldCollector` was the first candidate. Ties must break alike on every replica, which doc ids do not, and
with a tie-breaker after `_score` it must keep visiting documents that equal the bottom score: `match_all` or a
filter-only query would scan the index. The fix is in the file format. Every index is sorted, by the configured keys and
then `_seq_no`, and that order is the tie-breaker. Inside a segment it equals doc id order, so the first lost tie ends
all ties of that segment. The price is that an index without a configured sort also pays for sorted merges.

For a search in index order, segments are visited by their first document's value, and one that cannot compete is
skipped without a term lookup once the count is complete. For another numeric order, the collector adds a range filter
at the bottom value after every 4,096 further hits.

## One round trip, with a rare second

| option | cost with N nodes |
| --- | --- |
| Every node returns all its top hits with sources | N times the fetch and the bytes |
| Query, then fetch the winners | A second call to nearly every node, which must still hold the same reader |
| Chosen: every node returns keys for all its top hits, and sources for its likely share | One call |

Ids are hashed to shards, so a node's share of the top k is binomial. It renders its mean plus 3.5 standard deviations
plus one: 14 of 24 hits with 4 nodes, 7 with 16. It counts toward `track_total_hits` the same way, 2,653 instead of
10,000 with 4 nodes, and `terms` aggregations return a top list with a bound on the rest. The gateway checks that the
merged answer needs nothing that was left out, and otherwise repeats the search with no omissions. So the estimate
affects cost only. [aggregations.md](aggregations.md) has the current rule for `terms`.

Nodes render each hit's JSON and a key that compares as bytes. The gateway sorts keys and concatenates.

## The document format

The `_id` term starts with the id's hash, so a hash range is a term range and backfill needs no further field. Version,
id and source are one binary doc value. It has its own CRC-32C, because Lucene verifies checksums on merges but not on
random reads, and these bytes are served and copied unparsed. All numbers, dates and booleans share one order-preserving
long encoding, which leaves one implementation of ranges, sorts and aggregations.

## What the differential test found

The first run had 405 differences in about 6,900 requests.

| Tidemark's mistake | OpenSearch's behaviour |
| --- | --- |
| Empty objects in arrays survived `_source` filtering | They are dropped, but only below a path that some pattern can match. The first fix dropped them everywhere and left 115 differences. |
| `sum_other_doc_count` included buckets under `min_doc_count` | It excludes them |
| `minimum_should_match` applied to a `bool` with only `must_not` | It is ignored there |
| `terms` and `range` on a boolean had a constant score | One value is scored as a term |
| A `long` accepted a string with surrounding spaces (found by a second seed) | Only the narrower types do |
| A one-token phrase on a keyword field was rejected | It is a term query |

Others were OpenSearch's own; `docs/compatibility.md` lists them. A wrong guess: empty buckets in `range` aggregations
looked like its filter rewrite, but switching that off left one, and its source shows that overlapping ranges are never
rewritten. The cause is `MinAggregator`, which terminates collection for an unmapped field when it *has* a parent.

## Not done

Caching and a faster executor came later; see [batch-executor.md](batch-executor.md) and [live-statistics.md](live-statistics.md).
