# 801. One weekly count differed from OpenSearch's

**Closed: OpenSearch was wrong.** The last section has the evidence.

**Found by** `compare_requests.py` on 5 million listings in two shards, at `70b378f0`; [cars.md](../cars.md#outside-the-mix) has the command.

**How it showed.** In 1 of 40 checks of `price_trend`, for `brand-0`, the week from 2025-05-05 had 10,372 documents in Tidemark and 10,562 in OpenSearch. The average prices differed too.
Earlier weeks were equal, and later ones were not recorded. It was in the check that follows the writes, which change no count. About 10,550 are expected, with a standard deviation of 100.

**Tried.** The same request on one shard, under writes, against counts from Lucene's postings and doc values: 517 searches of 1.5 million listings and 167 of 6.7 million, without a difference.
That covers neither two shards nor the gateway. OpenSearch has its own [shortcut](https://github.com/opensearch-project/OpenSearch/pull/19438) for such histograms, which may or may not have applied.

**Tried on a cluster.** With 20 million listings in three shards, under 30,000 writes/s and faults, 188 such histograms ran through a gateway, each in a point in time. Each one's sum equalled the query's total,
and 1,128 sampled weeks equalled a range query. That run had no OpenSearch.

**Settled** by an independent model tester of shards, who counted the generator's listings: `brand-0` has exactly 10,372 in that week. With 120,000 documents, `must_not` and
`track_total_hits: false`, OpenSearch 3.5 had one week too high and a later one too low in 47 of 200 searches, and Tidemark in none. Do not trust its date histograms on a sort field in comparisons.
