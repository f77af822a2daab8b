# The cost of a search at the peak

2027-01-08. **Decision:** remove fixed costs one by one, and reuse a response while its shards do not change. Huge pages stay, and column sketches are deleted.
Blocks are still verified once per interval, and nodes share no threshold: neither change would gain over 4% on the mixes.

## The problem

The standard mix had become a tenth dearer than in `d27396d`, and the marketplace mix reached 12,000 of 20,000 searches/s at [the regional peak](regional-peak.md).
The profiles from there are flat. Shares of an index node's samples:

| | standard mix | marketplace mix |
| --- | --- | --- |
| Executing searches | 52% | 69% |
| ... of which parsing, and Lucene's rewriting | 7%, 2.6% | 5.5%, 8% with the counts for `cross_fields` |
| ... opening matchers, and reading them | 4%, 7% | 11%, 20% |
| ... fetching | 6.5% | 2.6% |
| Applying, flushing and merging | 23.5% | |
| Transport, and serializing responses | 17% | |

Of the region's 92 cores, 29 are the gateways' machines, and less than half of that is in their JVMs. So 55 cores would need index nodes at 40% of their cost. No change below comes near that.

## Searches

[NodeHarness](search-cost/NodeHarness.java) is one node's part of a search, on shards from [ShardBuilder](search-cost/ShardBuilder.java) with 3.3 million listings, 18 segments and
12% deleted documents. Builds [alternate in one JVM](search-cost/BuildComparison.java), which evicts the L2 cache every five calls. The machine's load average was about 90.
CPU µs per call in three rounds, on one of three shards, without reused responses. Each row adds to the previous one, and their hits had equal checksums. Differences under 5% are noise.

| change | standard mix | marketplace mix | allocated kB |
| --- | --- | --- | --- |
| `89494a8a` | 177, 203, 214 | 1,001, 744, 1,023 | 64; 154 |
| No column sketches | 165, 193, 198 | 1,000, 752, 1,070 | 64; 155 |
| No rewriting that cannot change a result; no counts for unscored `cross_fields`; a fast path for upper date bounds | 155, 194, 190 | 962, 690, 974 | 61; 149 |
| A short `terms` list is looked up in all segments at once | 160, 178, 202 | 886, 699, 880 | 61; 148 |
| A range skips its index where an earlier segment showed it to be unselective | 160, 179, 204 | 846, 688, 956 | 54; 137 |
| Segments with the best sort keys first | 163, 177, 203 | 826, 621, 931 | 54; 137 |
| A tick's searches share the readers of sources | 156, 177, 185 | 855, 675, 958 | 53; 134 |
| Bit sets are read without branches | 151, 181, 186 | 876, 706, 930 | 53; 135 |
| Not kept: [a node collects only its likely share of the page](search-cost/page-share.patch) | 144, 176, 180 | 822, 685, 876 | 51; 131 |

Together they save 13% and 9%. The range's estimate and the bit sets show no gain in time on these mixes. The first allocates less; the second is meant for
prefixes, where Lucene's loop had a fifth of the samples, and has not been measured there by itself.

### Reused responses
[An earlier entry](search-peak.md) rejected a cache that lasts one tick, because it would hit only 7%. That is more than most rows above gain, for one class. The 7% is still arithmetic, for a node
with 560 calls per tick. The key is the request's bytes and the identity of the readers, so nothing has to invalidate it. A response is stored only at its search's second execution,
which keeps the others out of the old generation. It also answers what OpenSearch's request cache does on an index without writes.

### Slow shapes
- **Highlighting** built a Lucene index of each text. Terms in ASCII text under the standard analyzer are now found by the indexing tokenizer.
- **A date histogram of all documents** listed every doc id. In a segment sorted by the date, it now counts the live bits between the buckets' edges. The first version rounded and searched
  each edge twice in every segment, which was most of the cost for 365 days.

## Writes

| change | before | after | method |
| --- | --- | --- | --- |
| The buffer's term table holds terms of up to 11 bytes in its slots, so a lookup is one cache miss instead of three | 36.6 µs | 30.1 | The apply thread per write; one run each, at the same time |
| A merge copies the field lengths of its inputs. Counting them cost a cache miss per posting. | 9.7, 9.6, 10.8 s | 7.2, 6.2, 8.1 | The merges of 400,000 listings, alternating |

The profile had charged that cache miss to `MemoryPostings`, which no merge of files calls; the compiler had probably inlined it at the same call site.

## Measured and left as it was

- **Huge pages for postings.** We expected to delete them. With two shards and 3 GB of postings, the marketplace mix took 1,776, 2,406 and 1,334 µs with them, and 1,833, 2,557 and 1,408 without.
- **Verifying a block only when it comes from the disk.** At the peak, searches spent 0.2% of a node's samples on verification with the standard mix, and 0.07% with the marketplace mix; all threads
  together, 1.1 to 1.5%. The search cache already is a copy that is verified once. Phrases read positions from the files, and spend 7%. A process cannot see when the kernel reads a mapped page again, or when
  another program overwrites it, so verifying once would let a corrupt file change an answer.
- **Sharing a threshold between nodes** takes a round trip, which costs more than a call. Without one, a node can collect only its likely share of the page: the table's last row, 4% on three nodes. That is an upper bound,
  since the patch omits the repetition when a share was too small. Scores with equal term frequencies often put a whole page in the shard with the highest weights. Twenty nodes were not measured.

## Cost against data size

[Sizing](sizing-0.3.0.md#cost-against-data-size) has the results. Each of 18 shards got 3,340,000 listings and 500,000 writes, with `-DdescriptionLength=60`, which took 29 GB in all. The harness opened 1, 6 and 18 of them, with 17, 102
and 309 segments. We had hoped that the shared threshold and count would make the cost grow much more slowly than the data. For the standard mix they do not: most of its work is per segment, and the segments are capped at 1 GB.
The estimate for 400 million listings therefore stands.

## What is left

- **The standard mix is still dearer than in `d27396d`**: by 7% in all and 19% on the index node, [at 1 million listings](performance-0.3.0.md#beside-version-010). So the gap had been larger than the harness's tenth, at least at that size.
  Counting a scored term's live documents, which makes replicas agree, is about a tenth of a call in the harness. The rest has not been attributed, and larger shards have not been compared.
- `highlight` rose from 1.4x to 2.4x of OpenSearch, but `prefix_categories` only from 0.9x to 1.2x. Of its 851 µs, about 500 are what the cheapest requests cost too.
- The marketplace mix waits for memory: a column read per candidate, a live bit per posting of a scored term, and three columns per faceted match.
- Keeping each segment's first matches of a repeated query would save about 8% of its search CPU, by estimate, for 150 MB of heap. Not built.
- Larger segments would lower the cost per listing, but a merge needs twice its size in free disk. Not measured.
