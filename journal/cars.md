# Another mapping, and T22

2027-01-09. **Decision:** the packed rows also hold [fields derived](../index/src/main/java/dev/tidemark/index/paths/DerivedFields.java) from arrays and from large dictionaries.
**T22 is missed:** 6.3x on the mix instead of 12x, and 5.7x on 4 million cars instead of 6x. Outside the mix it is 7.1x, under lighter writes. Some requests are still slower than in 0.3.0.

All figures are CPU µs per search. Those beside OpenSearch 3.5 are from a dedicated machine of 32 cores, without TLS, and count all roles but the log nodes.
Those of single changes are from a variant of [ShardBenchmark](planner/ShardBenchmark.java) on the busy development machine. Temporary switches alternated the variants every 50 searches in one process.

## Cars

[The mapping](cars/index.json) has 44 fields: most are sparse, and 8 are arrays. It, [the generator](cars/cars.py) and [20 requests](cars/requests.jsonl) were written before the engine was read.

```sh
journal/cars/compare.sh cars 4000000 /tmp/cars journal/cars/requests.jsonl --seconds 0.6 --warm-up-rounds 4 --connections 12 --write-rate 1000
```

The 4 million cars had two shards and 1,000 writes a second; the 200,000 had one shard and 300. Both sizes ran at once, once per version.
Totals, sort values and aggregations agreed in every checked search, 40 per request and size, half of them after the writes. So did the scores, except those of `free_text` with two shards, whose statistics are per shard.

| request | 4M: first ratio | 4M: Tidemark | OpenSearch | ratio | 200,000: Tidemark | OpenSearch | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `feature_counts` | 1.1 | 8,138 | 33,623 | 4.1 | 1,693 | 3,835 | 2.3 |
| `price_drops` | 1.4 | 1,867 | 10,558 | 5.7 | 2,106 | 4,158 | 2.0 |
| `monthly_budget` | 1.5 | 4,710 | 15,915 | 3.4 | 1,389 | 3,664 | 2.6 |
| `towing` | 1.7 | 3,154 | 14,167 | 4.5 | 1,405 | 3,320 | 2.4 |
| `vin_lookup` | 1.7 | 421 | 1,640 | 3.9 | 987 | 1,680 | 1.7 |
| `model_sidebar` | 1.9 | 7,213 | 41,511 | 5.8 | 3,211 | 7,229 | 2.3 |
| `similar_cars` | 2.5 | 3,449 | 17,536 | 5.1 | 2,037 | 3,592 | 1.8 |
| `dealer_stock` | 2.6 | 1,908 | 6,626 | 3.5 | 796 | 1,977 | 2.5 |
| `required_features` | 2.7 | 2,860 | 15,130 | 5.3 | 1,325 | 4,717 | 3.6 |
| `result_count` | 3.6 | 5,670 | 13,680 | 2.4 | 1,336 | 2,801 | 2.1 |
| `valuation` | 3.6 | 1,119 | 9,658 | 8.6 | 1,530 | 2,866 | 1.9 |
| `electric_range` | 4.1 | 2,410 | 12,571 | 5.2 | 2,749 | 3,077 | 1.1 |
| `multi_select` | 4.6 | 9,311 | 58,598 | 6.3 | 1,685 | 11,829 | 7.0 |
| `preferred_features` | 5.0 | 2,656 | 23,558 | 8.9 | 2,637 | 6,796 | 2.6 |
| `dealer_ranking` | 5.5 | 1,456 | 5,642 | 3.9 | 666 | 1,910 | 2.9 |
| `nearby_or_delivered` | 5.8 | 3,312 | 14,027 | 4.2 | 1,138 | 3,464 | 3.0 |
| `family_nearby` | 6.8 | 2,208 | 23,569 | 10.7 | 830 | 4,282 | 5.2 |
| `model_by_price` | 7.1 | 1,366 | 9,524 | 7.0 | 1,786 | 3,948 | 2.2 |
| `free_text` | 8.7 | 2,890 | 27,622 | 9.6 | 2,737 | 6,516 | 2.4 |
| `economical` | 31.6 | 1,951 | 51,381 | 26.3 | 3,204 | 15,167 | 4.7 |
| **Geometric mean** | 3.6 | | | **5.7** | | | **2.6**, first 2.0 |

**The two runs differ in more than the code.** The first had two warm-up rounds and 6 connections. In the second, the host withheld 1,109 s beside 3,880 s of CPU time.
Requests that no change affects moved by up to 2.4 times, such as `valuation`. A request had only 300 to 1,700 measured searches, so compilation is probably still in the small index's figures.

### The worst gap: arrays

Five of the six worst requests read an array. The rows held no field with an array in any document, so each match read verified doc values.

| change | request | before | after | relative to `model_by_price` |
| --- | --- | --- | --- | --- |
| A keyword array of up to 504 terms becomes words of 63 bits. One addition counts eight terms. | `feature_counts` | 16,764 | 4,811 | 10.0 to 4.4 |
| | `model_sidebar` | 14,590 | 3,791 | 8.7 to 3.4 |
| An array of numbers gets columns of its minimum and maximum. They decide open ranges and sorts, with copies and key bands. | `price_drops` | 6,670 | 2,096 | 4.0 to 1.9 |
| | `towing` | 5,843 | 2,644 | 3.5 to 2.4 |
| Other conditions read doc values only where those bounds do not decide. | `monthly_budget` | 6,779 | 4,200 | 4.0 to 3.8 |

These are two processes with 1.5 million cars, of which the first was colder and had more writes. The last column, a ratio to an unaffected request, is therefore the fairer one.
A derived field is an ordinary field of the rows: searches pay for it, the budget bounds it, and an update of a scalar also writes its bounds. Keyword arrays with more terms, and metrics of arrays, still read doc values.

A third of what remains is reading rows: 20% at random, and 8% in sequence. A copy has at most three words, so the three words of `features` are mostly three cache misses per match, where adjacent words would be one.
Without a budget and with multiplied credits, the paths took 891 bytes per car, more than the files' 648. No run limited them to a tight budget.

## `brand_sellers`

**Its cost had two causes.** It grows with the matches, which for the largest brand are 5% of all listings. And the 2 million sellers overflowed three pools of a 2 GB heap: the numbering, its arrays by segment, and the hashes.
Each match then decoded its term. On 6.7 million listings without text, it took 41 to 45 ms with 4 GB, and **223 to 330 ms with 2 GB**. The heap of the run that found the problem was not recorded.

| with 2 GB | ms in three passes |
| --- | --- |
| All changes | 26, 34, 24 |
| Without each document's term hash in the rows, which a keyword of over 8,192 terms gets for `cardinality` | 96, 122, 95 |
| With buckets in both the hash table and the dense array | 29, 40, 31 |
| Sorting the sample of hashes instead of selecting | 27, 35, 26 |

Every row has the new pools: the keys and the hashes swapped their shares, and one field may take three quarters of the numbering. By calculation, 2 million terms still overflow a heap of 1 GB, and 8 million one of 4 GB.

## `optional_text`

A trace of its matchers showed up to 56,000 scored documents for 24 hits. With all four changes it took 1,168, 943 and 890, and without them 1,599, 1,358 and 1,367. The mix changed by under 2%.

| change | cause | without only this change |
| --- | --- | --- |
| A clause that is eight times as frequent as the others together gets the whole minimum score | Omitting a rare brand subtracted its score from the word's minimum, which then pruned nothing | 1,236, 1,021, 985 |
| A single limit has no rounding margin | Ties of a constant score stayed essential. The first change covers this for long lists. | 1,199, 987, 953 |
| A pruned list is estimated at 2 ns per posting | A filter that leads loses the pruning | 1,163, 964, 923 |
| A threshold of 0 keeps the first batch small | Each later segment scored 2,048 documents | 1,145, 944, 906 |

The last two are within the noise; that index had only two segments of any size.

## Beside 0.3.0

Two runs of [run.sh](planner/run.sh) on the dedicated machine, with both versions at once, 1.5 million listings and 4 GB. The mean of the [review requests](review-requests.jsonl) is 0.53 and 0.62 times that of 0.3.0,
and the mean of the [filter requests](planner/filter-requests.jsonl) 1.06 and 1.02. **These took longer in both runs:**

| request | ratio | request | ratio |
| --- | --- | --- | --- |
| `map_viewport` (review) | 1.07, 1.34 | `deep_page` | 1.16, 1.18 |
| `search_after` | 1.31, 1.24 | `category_decay` | 1.19, 1.14 |
| `only_price` | 1.18, 1.25 | `all_nearest` | 1.11, 1.04 |
| `optional_text` | 1.21, 1.13; was 1.5 | | |

`brand_sellers` took 0.77 and 0.99. Seven other review requests were slower only in the second run: `shuffled_feed` at 1.37, and six at up to 1.08.
Reading sources, which 0.3.0 stored raw, is 21% of `optional_text`, and decompressing them half of that. It is the suspected cause for the others, which were not profiled.

## The marketplace mix

```sh
bin/tidemark compare --workload marketplace --seed 951 --listings 5000000 --search-rate 600 --concurrent --warm-up 90s --rounds 6 --class-rounds 2 \
  --write-duration 5s --opensearch-set thread_pool.search.queue_size=10000 --opensearch-set indices.breaker.total.use_real_memory=false
```

One run, with two shards and 7,500 writes a second. No request failed, the medians were at most 20 ms, and 5,000 answers agreed.

| class | Tidemark | OpenSearch | ratio | never repeated: Tidemark | OpenSearch | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| **Mix** | 2,408 | 15,122 | **6.3** | 1,938 | 15,769 | **8.1** |
| `text_and` | 1,370 | 8,127 | 5.9 | 1,139 | 9,007 | 7.9 |
| `text_or` | 1,470 | 15,314 | 10.4 | 2,959 | 14,760 | 5.0 |
| `function_score` | 3,906 | 16,185 | 4.1 | 1,556 | 17,856 | 11.5 |
| `text_sorted` | 3,311 | 12,038 | 3.6 | 1,830 | 12,696 | 6.9 |
| `geo` | 2,439 | 10,516 | 4.3 | 3,853 | 8,686 | 2.3 |
| `browse` | 2,051 | 14,750 | 7.2 | 1,113 | 16,439 | 14.8 |
| `facets` | 5,864 | 23,927 | 4.1 | 2,223 | 23,254 | 10.5 |

**The classes are mostly noise.** At this rate, one busy core in a phase, as for a merge or a compilation, adds 1,700 µs. A class has six measured seconds, and its two columns should be nearly equal.
The mix took 1,750 on the index node and 658 on gateways and relays. 12x would allow 1,260 in all, so [the fixed cost](search-fixed-cost.md) alone takes half of that.
Both systems ran at once, which probably raises the CPU time of both.

`compare` now prints no ratios, and exits with 1, if a server failed a request or had a median above 100 ms in any mix.

## Outside the mix

```sh
journal/cars/compare.sh listings 5000000 /tmp/listings journal/review-requests.jsonl --seconds 0.6 --warm-up-rounds 3 --rounds 2 --connections 12 --write-rate 1000
```

One run, in which the host withheld 747 s beside 5,714 s of CPU time. **The geometric mean is 7.1x,** at 1,000 writes a second instead of the standard 7,500. `brand_sellers` had only 28 measured searches.

| request | Tidemark | OpenSearch | ratio | request | Tidemark | OpenSearch | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `price_trend` | 6,014 | 15,803 | 2.6 | `spelling` | 1,609 | 12,639 | 7.9 |
| `prefix_categories` | 3,081 | 9,270 | 3.0 | `similar_listings` | 2,629 | 22,428 | 8.5 |
| `category_top_hits` | 3,657 | 11,597 | 3.2 | `followed_feed` | 1,367 | 13,477 | 9.9 |
| `collapse_seller` | 2,090 | 6,663 | 3.2 | `phrase_prefix` | 2,483 | 25,252 | 10.2 |
| `highlight` | 1,796 | 7,745 | 4.3 | `phrase_boost` | 1,211 | 13,615 | 11.2 |
| `autocomplete` | 1,101 | 5,036 | 4.6 | `fuzzy_text` | 6,781 | 83,302 | 12.3 |
| `price_guide` | 957 | 5,259 | 5.5 | `shuffled_feed` | 796 | 10,191 | 12.8 |
| `map_viewport` | 2,259 | 13,717 | 6.1 | `seller_page` | 302 | 3,942 | 13.1 |
| `nearby_ranking` | 1,682 | 10,234 | 6.1 | `saved_search_count` | 533 | 8,231 | 15.4 |
| `query_syntax` | 862 | 6,740 | 7.8 | `brand_sellers` | 13,260 | 234,469 | 17.7 |

Of 40 checked answers each, 4 of `phrase_prefix` differed, whose completions can, and 21 of `brand_sellers`, whose `cardinality` both systems estimate. Only the first difference of each was read.
**One of `price_trend` differed, and is [not explained](bugs/801-weekly-count-differs-from-opensearch.md).** Most scores differed, as they do for cars with two shards.

## What failed, and wrong guesses

- **`exists` as a test of the rows,** and **skipping a function's test for a missing value,** changed neither `towing` nor `similar_cars` by more than the noise. Both were removed.
- **"`optional_text` chooses the wrong lead."** The lower estimate alone gave 1,495 against 1,489. Only the trace showed that nothing was pruned.
- **The first profiles were of a cold process,** and blamed `DocIdUnion`, whose vectors are slow until they are compiled.
- **Selecting the sample broke `value_count`:** [800](bugs/800-value-count-selects-from-empty-sample.md).
