# Timing the rest of the interface

2027-01-06. **Decision:** requests outside the standard workload are timed against OpenSearch too. These figures predate
[batch-executor.md](batch-executor.md) and [aggregations.md](aggregations.md). `refresh=true` has since got an early tick
([write-latency.md](write-latency.md)).

## The problem

All speed work followed the standard workload. `interface-timings.py` times what that leaves out, beside OpenSearch 3.5
with its default settings: 1 million listings in 2 shards, one copy, no TLS, one request at a time. Tidemark is one region of
three processes. A figure is the median of the later half of at least 4 requests, so rare paths are not fully compiled.
Each column is one run. The first had 16 cores of a busy host, and the second 32; the OpenSearch column is from the second.

| request, ms | `f03e937` | `f2fda69` | OpenSearch |
| --- | --- | --- | --- |
| Get by id | 2.5 | 2.3 | 0.8 |
| `_mget`, 10 ids | 3.0 | 4.2 | 2.0 |
| `_mget`, 10,000 ids | 132 | 94 | 375 |
| `_count` | 2.2 | 2.5 | 2.1 |
| `_count` of a common word | 3.9 | 5.4 | 1.8 |
| `_msearch`, 100 searches | 24 | 15 | 31 |
| `match_all` | 4.5 | 2.5 | 2.9 |
| All, newest first | 2.0 | 1.7 | 3.1 |
| **All, oldest first** | 36 | 25 | 7.3 |
| All, by price | 5.3 | 3.4 | 2.8 |
| **All, by a keyword** | 26 | 21 | 4.8 |
| `from` 9,900 | 70 | 46 | 24 |
| `size` 10,000 | 104 | 87 | 247 |
| The same with a `_source` filter | 180 | 178 | 314 |
| **`search_after` by price** | 34 | 20 | 3.9 |
| The most common word | 5.3 | 3.7 | 3.4 |
| The same with an exact total | 26 | 21 | 16 |
| 5 words, OR | 5.8 | 5.9 | 6.0 |
| 500 words, OR | 153 | 100 | 148 |
| `multi_match` | 8.3 | 11 | 10 |
| Phrase of the two most common words | 66 | 47 | 82 |
| `prefix` of one letter | 42 | 39 | 24 |
| `prefix` on a keyword | 46 | 31 | 44 |
| `terms`, 10,000 values | 35 | 39 | 30 |
| `ids`, 1,000 values | 6.5 | 6.5 | 7.1 |
| `range` | 4.6 | 5.0 | 4.2 |
| `exists` with an exact total | 29 | 35 | 20 |
| `must_not`, by price | 3.2 | 4.0 | 5.6 |
| `geo_distance`, 10 km | 2.8 | 3.8 | 5.4 |
| `geo_distance`, 3,000 km | 9.5 | 11 | 9.5 |
| **All, by distance** | 85 | 82 | 40 |
| `post_filter` with a facet | 9.3 | 11 | 13 |
| `terms` aggregation, 5,000 brands | 37 | 39 | 29 |
| **`terms` aggregation, top 10,000 of about 790,000 sellers** | 4,206 | 3,089 | 251 |
| `terms` aggregation on price | 126 | 170 | 104 |
| 1,500 `terms` buckets with `stats` | 69 | 76 | 89 |
| `histogram`, 2,000 buckets | 39 | 56 | 56 |
| `range` aggregation, 50 ranges | 149 | 62 | 51 |
| `stats` | 27 | 29 | 33 |
| `max` | 28 | 24 | 24 |
| Put a tiny document | 4.0 | 3.7 | 1.9 |
| Update it | 3.2 | 3.5 | 2.3 |
| **Put with `refresh=true`** | 101 | 98 | 15 |
| **`_refresh`** | 20 | 20 | 0.8 |
| Bulk of 10,000 tiny documents | 208 | 198 | 131 |
| Bulk of 100,000 | 1,280 | 1,371 | 878 |
| Put 1 MB | 29 | 30 | 105 |
| Update it, with a refresh | 95 | 102 | 110 |
| Get it | 4.2 | 4.7 | 6.8 |
| Bulk of 50 x 1 MB | 1,956 | 1,295 | 3,794 |
| 20 hits of 1 MB | 61 | 97 | 169 |
| Create an index | 27 | 31 | 115 |
| `/_cluster/health` | 0.8 | 1.0 | 0.5 |
| `_mapping` | 0.7 | 0.9 | 0.8 |
| `/_replication` | 2.9 | 3.6 |  |
| `/metrics` | 3.1 | 5.6 |  |

| command, s, with the start of its JVM | `f03e937` | `f2fda69` |
| --- | --- | --- |
| `local up`, empty | 13.7 | 11.5 |
| `status` | 1.2 | 1.5 |
| `load`, 1 document | 1.8 | 2.1 |
| `load`, 100,000 from NDJSON | 6.3 | 5.9 |
| `load`, 100,000 from CSV | 10.5 | 7.7 |
| `verify`, 1 document | 1.7 | 1.9 |
| `verify`, 1 million | 3.9 | 4.0 |
| `backup` | 7.6 | 9.2 |
| `rebuild`, 1 document | 2.0 | 2.1 |
| `rebuild`, 1 million to 3 shards | 46.8 | 20.4 |
| `local down` | 3.8 | 4.3 |
| `local up` with the data, until green | 9.3 | 9.0 |

`restore`, `reseed`, `init` and the membership commands were not timed.

## The gaps

The causes come from reading the code, not from profiles.

| gap | cause | state |
| --- | --- | --- |
| `range` aggregation, 4x | Every document was compared with every range. | Fixed between the two runs. |
| Wide `terms` aggregation, 12x | Terms were decoded in document order, one compressed block each; changing that gained at most a quarter. Buckets are keyed by strings, and exact counts make each node send all of its buckets when many tie. OpenSearch counts by ordinal and approximates. | [3 to 8 times faster since](search-peak.md) |
| `search_after`, oldest first and keyword sorts, 3 to 5x; distance sort, 2x | Too few documents are skipped: their time is that of one pass over a column. | [Fixed since](search-peak.md), except for the distance sort |
| `refresh=true`, 7x | It waits for the next tick, which a client that writes in a loop has just missed. OpenSearch refreshes at once. | Open; a tick on demand would let one client raise every region's cost. |
| Get and single writes, about 2 ms more | An exchange with the relays and a call to an index node; a Raft commit on three nodes. | By design |
