# Text searches on mapped postings

2027-01-09. **Decision:** the batch executor reads [mapped postings](mapped-postings.md), and the postings cache is deleted. Dictionary entries and short
lists carry their own checksums. Live frequencies are updated by probing the deleted documents. The short field goes first through score limits, not through one run per list.

## Method

[TextHarness](text-executor/TextHarness.java) times whole searches, from parsing to serializing, on one shard of 2.5 million listings after 450,000 writes. Each search is generated anew,
88 writes arrive every 250 searches, and verified blocks expire every 10 ms. The shard had 16 segments and no packed rows. On 80,000 searches of the marketplace mix and 16,000 others,
the checksums of the counts and hits equalled those of 0.3.0.

The machine was busy, and one build varied by 30% between rounds. So each change had a temporary switch, drawn at random per search, and a second JVM ran the same searches with the opposite switches.
A gain is the mean difference. Switches that cannot affect a class still show up to 17 µs there, so **gains under about 5 µs on the mix, and 15 in a class, are noise.**

## Each change by itself

CPU µs saved per search. The mix took 470 to 530.

| change | mix | elsewhere |
| --- | --- | --- |
| Loading the hash buckets, and then the entries, of all segments before any lookup | 31 | |
| Loading the first 256 bytes of each text list too | 6 | |
| Looking several terms up together | 2 | Kept for shards with few segments, where it was not measured |
| Cached live frequencies | 9, 5 | 60 on longer queries |
| Searching the batch for a sparse list's postings, instead of probing the list | 7, 6 | 1,000 to 1,200 on a whole title and on `similar_listings` |
| `ScoreLimits`: dropping a word's long fields before its short one | 1; 5 when counting 1,000 hits | `or`: 12; 21 |
| ... and giving the rest of the threshold to the next list | 5; 7 | 400 on a whole title |
| `ProximityPlan`: positions modulo 64 before Lucene's phrase scorer | | 3,200 on a phrase in descriptions, 220 in titles |
| Fuzzy words skip the terms that the largest dictionary has too | | 2,300 with a `prefix_length` of 1, 5,200 without |

The last change was measured without a switch, by [ShardBenchmark](planner/ShardBenchmark.java) on 3 million listings, with the most frequent words included. A competitive document
matches a `should` clause or reaches the threshold without it, so that union now leads. Together with tests on a frequent term's bits, it took `similar_listings` from 1.7 times the cost in 0.3.0 to 0.5, and `phrase_boost` from 1.35 to 0.36.

## Beside 0.3.0

ShardBenchmark at commit `245768b8`, on 2 million listings under writes, with five JVMs at once on a dedicated virtual machine. CPU µs in three runs; the host was contended in the first.
That commit has packed rows and the new merge policy, but not the planner's later tuning. The requests include the most frequent words.

| searches | 0.3.0 | mapped postings | the same build on 0.3.0's segments |
| --- | --- | --- | --- |
| **Marketplace mix** | 656, 422, 354 | 629, 461, 466 | 1,535, 791, 788 |
| ... text, `and` | 393, 258, 214 | 412, 301, 303 | 1,290, 622, 623 |
| ... text, `or` | 781, 528, 443 | 866, 648, 657 | 2,195, 1,229, 1,221 |
| ... `function_score` | 707, 451, 371 | 782, 566, 571 | 1,877, 1,007, 1,001 |
| ... text by date or price | 443, 295, 250 | 532, 402, 403 | 1,292, 653, 639 |
| `similar_listings` | 23,402, 16,463, 17,431 | 8,932, 6,825, 7,298 | |
| `phrase_boost` | 7,959, 5,519, 6,009 | 3,075, 2,176, 2,420 | |
| `query_syntax` | 11,646, 7,802, 7,743 | 5,612, 4,166, 4,676 | |
| A [phrase](text-executor/requests.jsonl) in descriptions | 13,785, 9,096, 9,841 | 6,444, 4,637, 4,947 | |
| Fuzzy words without a prefix | 13,361, 9,080, 9,844 | 9,147, 7,136, 7,516 | |
| `fuzzy_text` | 12,565, 8,104, 8,780 | 9,854, 8,208, 8,110 | |
| `nearby_ranking` | 5,517, 3,749, 4,217 | 5,707, 4,280, 4,666 | |
| `followed_feed` | 1,753, 1,005, 1,028 | 2,241, 1,468, 1,374 | |

The three prefix requests, `highlight`, `price_guide` and `saved_search_count` took 0.8 to 1.13 times their cost in 0.3.0.
**So the mix's text searches are 1.05 to 1.6 times slower at this size, and the goal of a fifth is missed.** Larger shards were not measured here.

## Roofline

[mapped-postings.md](mapped-postings.md#roofline) has 70 µs for the text of 4 million listings, in one segment and without lookups, statistics or verification, and about 120 for its experimental executor.
In the product, at 3 million listings in 15 segments, the mix's samples were:

| part | share |
| --- | --- |
| Opening matchers and scorers, with the lookups and counts that they start | 23% |
| Reading rows | 15% |
| Uniting and probing lists | 11% |
| Live frequencies, with their lookups | 10% |
| All term lookups in mapped segments | 7% |
| Verifying blocks and short lists, with their first cache misses | 4% |
| Fetching hits; parsing the query | 7%; 5% |

The rows overlap. The loops over postings are thus a small part, and most of the rest is paid per segment. Fewer segments and shards will gain more than faster loops.

## What failed, and wrong guesses

- **The format alone made nothing faster.** The first port took 661, 726 and 598 µs beside 0.3.0's 456, 490 and 528. The cache had been verified once, and was on huge pages. The format's gain is memory, and no warming.
- **Bounding a sum by its strongest lists before scoring it** cost 1.5 µs on the mix and 35 on longer queries, and was removed. The skipped lists count with their maxima, which leaves the bound too loose.
- **Probing instead of intersecting bit sets,** for leads between 1 in 120 and 1 in 32 documents, cost 9 µs, although a probe takes constant time.
- **One run per list was not built.** The experiment had found doubling windows as fast. Scoring is about 7% of the mix at this size, because most matches are read for the count anyway.
- **Counters per term were not built.** Counting lists is 4% of the mix in runs of under a minute, which is less than they would add to writes.
- **A vectorized scan of the signatures** left fuzzy words as slow as before. Reading the candidates' entries, the same words in every segment, was the cost.
- **Old segments use Lucene's cursors.** Decoding their lists into arrays was considered, but lookups and block checksums are about 40% of their cost, and would remain.

## Verification

Verifying 4 kB blocks would take at least three per term and segment. So a hash bucket, an entry and a list of up to 4 kB each have a checksum, which every read checks.
A longer list verifies its directory, and then only the blocks that it reads. This was chosen by arithmetic, and the alternative was not timed.
`PostingsCorruptionTest` flips a bit in every byte of a dictionary, and across the lists and positions.

While a node reads from its disk, `PageLoader` makes a system call for each block that was not read recently. That took 14% of the mix, which the cache had avoided for postings.
