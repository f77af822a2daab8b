# Comparing CPU cost with OpenSearch

2027-01-06. **Decision:** `tidemark compare` measures CPU time in short alternating phases, against a tuned OpenSearch.
[Performance](../docs/performance.md) supersedes these figures. `baseline` is commit `4b18d80`.

## The problem

Two targets are ratios to a tuned OpenSearch: writes per CPU second (2x), and searches per CPU second under writes (3x
for queries that never repeat, 5x for the mix). Nothing measured them. `tidemark compare` does now; its method is in
`docs/comparison.md`. All figures are CPU microseconds on a 32-core virtual machine that ran nothing else, though its host
had other tenants. Tidemark had TLS and one copy; OpenSearch had no TLS. Search costs leave out the log nodes.

## The marketplace mix after [the cuts of fixed costs](search-cost.md)

2027-01-08. Seeds 941, 942 and 943, with the systems alternating; the command is in `docs/performance.md`. The host withheld 149, 13 and 188 s of CPU time, of about 5,600 s
used in each run together with the standard mix's run before it. The runs of `d27396d` lost 23, 1 and 3 s.

| class | Tidemark | OpenSearch | Tidemark, never repeated | OpenSearch, never repeated |
| --- | --- | --- | --- | --- |
| **The whole mix** | 1,150; 1,508; 1,140 | 5,026; 4,785; 4,847 | 1,044; 1,142; 1,187 | 5,727; 5,023; 5,677 |
| `text_and` | 559; 651; 417 | 3,175; 3,435; 3,430 | 570; 568; 366 | 3,268; 3,534; 4,015 |
| `text_or` | 1,499; 661; 953 | 4,788; 4,854; 6,935 | 1,185; 862; 1,128 | 6,328; 5,523; 6,428 |
| `function_score` | 1,090; 908; 374 | 5,137; 5,757; 5,624 | 830; 1,627; 851 | 5,614; 7,432; 6,973 |
| `text_sorted` | 825; 1,191; 874 | 4,147; 6,052; 3,932 | 851; 900; 689 | 5,077; 5,533; 4,387 |
| `geo` | 177; 333; 672 | 4,227; 4,245; 3,962 | 1,137; 348; 416 | 5,457; 4,800; 4,538 |
| `browse` | 1,227; 1,212; 1,160 | 6,284; 4,719; 6,433 | 1,219; 1,547; 1,302 | 7,426; 5,123; 7,061 |
| `facets` | 1,279; 1,851; 2,005 | 9,072; 8,125; 8,195 | 960; 1,305; 2,414 | 10,849; 9,255; 10,506 |

The whole mix's index node took 658, 938 and 735. The second run missed 4x with 3.2x, and had a p99 of 137 ms. Its queries that never repeat, which cannot be cheaper, gave 4.4x, so we
suspect a merge or a pause in one phase; we did not diagnose it. Figures under 400 are below the gateways' own cost: one round per class is too few.

## The marketplace mix on `85685619`

2027-01-08. Seeds 901, 902 and 903; the same command with `--concurrent --rounds 4 --write-duration 20s`. The host withheld 38, 12 and 95 s of CPU time,
of about 4,400 s used in each run. The standard mix was not measured again.

| class | Tidemark | OpenSearch | Tidemark, never repeated | OpenSearch, never repeated |
| --- | --- | --- | --- | --- |
| **The whole mix** | 1,254; 1,450; 1,266 | 5,230; 4,970; 5,416 | 1,053; 1,010; 1,306 | 5,262; 5,638; 5,644 |
| `text_and` | 575; 794; 835 | 3,410; 4,293; 3,363 | 415; 919; 1,198 | 3,812; 4,942; 3,593 |
| `text_or` | 667; 1,555; 1,099 | 5,783; 5,055; 6,911 | 904; 1,105; 1,029 | 6,858; 6,205; 7,381 |
| `function_score` | 1,033; 1,171; 701 | 7,152; 7,328; 6,741 | 959; 1,765; 1,239 | 8,319; 7,231; 5,678 |
| `text_sorted` | 1,118; 1,170; 1,011 | 5,171; 5,431; 5,673 | 1,478; 917; 1,056 | 4,385; 4,229; 5,904 |
| `geo` | 1,161; 846; 933 | 4,572; 3,894; 4,031 | 1,055; 1,256; 1,367 | 3,996; 4,000; 4,662 |
| `browse` | 1,177; 1,097; 1,503 | 4,596; 4,825; 5,272 | 1,787; 1,078; 1,778 | 6,118; 5,845; 6,624 |
| `facets` | 1,681; 2,851; 2,156 | 8,032; 11,521; 10,295 | 1,578; 1,025; 1,665 | 12,660; 9,062; 10,875 |

The whole mix's index node took 713, 947 and 715. The goal of 4x was missed in the second run, with 3.4x. Of the 20 other
requests, `prefix_categories` and `highlight` miss the goal of 1.5x. The third run's write cost of 833 was not diagnosed.

591 of 1,467 `phrase_prefix` totals differed. OpenSearch fills its expansions one segment after the other. An experiment
with 300 such searches on 12,000 synthetic documents confirmed that: with seven segments, 63 totals differed. None did with
`max_expansions: 1000`, and none with the default once OpenSearch's index was merged to one segment.

## `baseline` and `3a7f7e8`, alternately

The plan was three runs of each at 4M listings and 20,000 writes/s. Run 4 exceeded its timeout of 620 s, and the script then
halved the listings and the write rate, as it was written to do. So no size has three runs. The runs had 2 shards, 1,500 searches/s, 4 rounds, 30 s of writes alone. Each commit ran its own `compare`. That of
`baseline` counts the log nodes in a search; their share (-121 and -169, 148 and 203, 50 and 14) is subtracted here.

| run | 1 | 2 | 2 | 3 | 5 | 6 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Engine | `baseline` | `3a7f7e8` | OpenSearch | `baseline` | `baseline` | `3a7f7e8` | OpenSearch |
| Listings | 4M | 4M | 4M | 4M | 2M | 2M | 2M |
| Writes/s | 20,000 | 20,000 | 20,000 | 20,000 | 10,000 | 10,000 | 10,000 |
| Write | 281 | 236 | 603 | 223 | 345 | 261 | 433 |
| index, relays, gateways, log | 161, 54, 49, 16 | 136, 46, 40, 14 | | 143, 36, 32, 13 | 178, 78, 65, 25 | 119, 68, 54, 20 | |
| Search, mix | 779 | 800 | 3,931 | 1,299 | 931 | 466 | 3,875 |
| index, relays, gateways | 261, 127, 391 | 247, 132, 420 | | 707, 156, 435 | 412, 94, 425 | 157, 45, 263 | |
| Search, never repeated | 1,072 | 840 | 5,748 | 1,232 | 1,275 | 436 | 3,994 |
| index, relays, gateways | 534, 114, 424 | 284, 153, 403 | | 559, 226, 448 | 780, 79, 416 | 36, 143, 256 | |
| Lag p50, p99, ms | 2,949, 5,341 | 81, 150 | 4,358, 6,947 | 109, 186 | 93, 156 | 70, 125 | 1,303, 2,277 |
| Write p50, p99, ms | 26, 291 | 14, 171 | 18, 619 | 17, 35 | 14, 27 | 10, 21 | 10, 233 |
| Mix p50, p99, ms | 21, 659 | 12, 30 | 48, 565 | 7.7, 22 | 6.9, 17 | 8.1, 17 | 4.9, 90 |
| Never repeated p50, p99, ms | 51, 770 | 12, 41 | 139, 868 | 7.7, 18 | 7.3, 18 | 8.4, 16 | 5.3, 79 |
| Load, s | 156 | 94 | 73 | 108 | 57 | 41 | 41 |
| Violations | 378,041 | 0 | 104,354 | 0 | 0 | 0 | 0 |
| Wall time of the run, s | 361 | 619 | | 290 | 224 | 427 | |
| CPU time that the host withheld, s | 1,538 | 1,177 | | 13 | 4 | 59 | |

- Run 4 (`3a7f7e8`, 4M, 19 s withheld) has no figures, because `compare` prints them only at its end. OpenSearch refused 61,475
  requests in the phase of writes alone and took 65 s to become idle. The timeout came after that.
- OpenSearch's violations in runs 2 and 4 are failed requests. Those printed were 429s of its parent circuit breaker, so the
  limit at 20,000 writes/s seems to be its heap, 8 GB with the parallel collector. A larger heap, G1, and
  `indices.breaker.total.use_real_memory=false` were not tried; try them before another run at this rate.
- Of run 1's violations, 374,484 are lags above the limit. The kind of the other 3,557 was not captured.
- 5,000 searches gave equal answers in runs 2 and 6, after 633,722 and 28 listings had been rewritten in OpenSearch.
- The index node's 36 us for a search that never repeats, in run 6, is below its 157 for the mix. That is noise, and the ratio
  of 9.2 is probably too high. With 330 us added, the ratios of run 6 would be 4.9 for the mix and 5.2.
- At 4M, `3a7f7e8`'s write cost lies inside the range of `baseline`, and so does its cost for the mix.

## Earlier results

One run each.

| | Tidemark | OpenSearch | ratio | Tidemark | OpenSearch | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Commit, listings, shards | `171bae1`, 10M, 4 | | | `d250e1c`, 2.5M, 1 | | |
| Writes/s, searches/s | 15,000, 1,500 | afterwards | | 3,750, 4,500 | at the same time | |
| Write | 168 | 507 | 3.0 | 562 | 509 | 0.9 |
| Search, mix | 1,388 | 8,820 | 6.4 | 598 | 2,490 | 4.2 |
| Search, never repeated | 865 | 11,024 | 12.7 | 598 | 3,038 | 5.1 |
| Lag p50, ms | 89 | 4,112 | | 79 | 1,417 | |
| Lag p99, ms | 283 | 7,111 | | 134 | 5,079 | |
| Search p50, mix, ms | 10.8 | 10.9 | | 6.6 | 4.9 | |
| Search p99, mix, ms | 26 | 168 | | 15 | 371 | |
| Load, s | 173 | 125 | | 158 | 53 | |
| Violations | 0 | 3,303 | | 0 | 8,388 | |

- OpenSearch was near saturation in both runs. Its violations are failed requests (429), except for 197 at 10M whose kind
  was not printed. Contention for cores probably raises its CPU time, so the search ratios may be too high.
- At 10M the mix cannot really cost 60% more than the queries that never repeat. The index node's share was 926 against
  381, which is the noise of merges at so low a search rate. The mean of the two is about 1,130.
- 5,000 searches gave equal answers on `d250e1c` (2.5M listings) and on `171bae1` (300,000). At 10M the two engines ran in
  separate invocations, so their answers were not compared.

| class, at 2.5M | Tidemark, mix | OpenSearch, mix | Tidemark, never repeated | OpenSearch, never repeated |
| --- | --- | --- | --- | --- |
| Two words by score | 337 | 1,370 | 390 | 1,888 |
| Word by date | 508 | 2,769 | 539 | 3,046 |
| Category by date | 678 | 2,958 | 609 | 4,828 |
| Word by price | 710 | 3,154 | 846 | 2,854 |
| Brand facet | 1,179 | 5,177 | 1,574 | 7,087 |

Each class had one round of 3 measured seconds. At 10M, one round was too little: some differences were negative.

## Why the write ratio depends on the rate

| writes/s | index | relays | gateways | a tenth of the log nodes | total |
| --- | --- | --- | --- | --- | --- |
| 3,750 (`d250e1c`, beside OpenSearch) | 262 | 151 | 98 | 51 | 562 |
| 7,500 (`f03e937`) | 113 | 78 | 62 | 27 | 280 |
| 15,000 (`171bae1`) | 70 | 39 | 42 | 17 | 168 |

The three relays use 0.57 cores at every rate: heartbeats, exchanges and batches, not writes. So one small region misses
the write target, and half of the standard rate meets it. For searches at 2.5M the gateways cost more than the index node
(306 against 232). The cost is in their I/O threads: HTTP with TLS 135, transport 75, control messages 45.

## Before and after

`dc10eaa` and `4c07674` alternately, on 12 cores beside two other measurements: 1M listings, 2 shards, 3,750 writes/s,
1,500 searches/s, 30 s of warm-up. The host withheld much CPU time during the first pair.

| | `dc10eaa` | `4c07674` |
| --- | --- | --- |
| Write | 712, 583, 661 | 481, 431, 464 |
| of which the index node | 393, 329, 381 | 124, 158, 161 |
| Search, mix | 2,289, 2,159, 2,184 | 615, 1,044, 1,009 |
| Search, never repeated | 2,513, 2,362, 2,260 | 774, 1,031, 821 |
| Lag p50, ms | 272, 117, 141 | 92, 74, 78 |
| Load, s | 150, 105, 95 | 67, 50, 44 |

## Tuning OpenSearch

The baseline had the index sort, a 1 s refresh, an asynchronous translog, no merge throttling, no concurrent segment search
and 8 GB of G1 heap. 2.5M listings, 3,750 writes/s, 600 searches/s, 6 cores each, one run per change.

| change | write | mix | never repeated | kept |
| --- | --- | --- | --- | --- |
| None, three runs | 487, 450, 467 | 2,336, 2,167, 1,813 | 1,698, 2,891, 2,766 | |
| 2 shards | 502 | 2,998 | 3,871 | no |
| Parallel collector | 429 | 2,391 | 1,561 | yes |
| No merges on refresh | 429 | 1,681 | 1,765 | yes |
| 2 MB floor, no compound files | 410 | 2,028 | 2,330 | yes |
| The same with 4 segments per tier | 555 | 2,981 | 1,609 | no |
| 64 MB floor, 4 segments per tier | 672 | 2,260 | 2,125 | no |
| `log_byte_size` policy | 622 | 1,972 | 3,068 | no |
| 33% deletions allowed, no compound files | 444 | 2,492 | 2,705 | no |
| A larger, more eager query cache | 479 | 2,653 | 2,328 | no |
| No query cache | 348 | 2,342 | 1,701 | no |
| Concurrent segment search (its default) | 460 | 4,053 | 2,646 | no |

The search columns are noisy by a quarter, so only the second shard and concurrent search are clearly worse. A second
series had the kept changes, shorter phases, 1M listings and 1,500 searches/s:

| change | write | mix | never repeated |
| --- | --- | --- | --- |
| None, two runs | 598, 575 | 2,408, 2,585 | 2,614, 2,547 |
| No query cache, two runs | 595, 470 | 2,385, 2,054 | 2,113, 2,233 |
| A larger, more eager query cache | 651 | 2,117 | 2,227 |
| 5 segments per tier | 477 | 2,122 | 2,270 |

Without its query cache OpenSearch may be 10 to 15% cheaper, and so it may with 5 segments per tier; the two cheapest runs
were also the ones in which the host was quietest. The cache stays on because the target says so. Other shard counts were
not tried at 10M, and the three kept changes were not measured together against the baseline.

## Mistakes

- The first version had four long search phases and one baseline for all. Merges use a core for tens of seconds, so the
  baseline moved a search's cost by a quarter. Phases now last 4 s and use their neighbours.
- The first idle test wanted every process under 0.1 cores. On a loaded machine an idle node uses 0.1 to 0.4.
- Log nodes were first counted in a search's cost. Their share ranged from -159 to 329 at 1M, and is only noise.
- Running both engines at once seemed fairer, since they share the host's noise. But the log nodes then used 0.3 cores
  more in the search phases, though no search reaches them.
- Merges that have not been triggered at the end of a run are not counted, for either engine. Measuring writes last, on an
  index that already has deletions, only reduces that error.

## The generator

Against a server with canned responses, with TLS, on a saturated machine, `bench` used 8.5 us per write at 100,000 writes/s
(0.87 cores) and 45 us per search at 15,000/s. The server could not keep up in either run, so they show cost, not delay.
Half of the write samples were cache misses on the vocabulary's strings, on the one scheduling thread. With the words in one
array of 16-byte slots, a listing takes 6.4, 7.1 and 6.8 us against 15.4, 9.9 and 11.9 (alternately), with equal output.
Searches now get one scheduling thread for every 20,000/s, which has not been run above that rate. At 45 us, 200,000
searches/s need 9 cores.
