# Status of the targets

2027-01-09. No target is met as a whole. The figures for 0.3.0 are from [the manual](../docs/performance.md) and from model testers' runs on separate machines.

| | what | 0.3.0 | target | now |
| --- | --- | --- | --- | --- |
| T20 | Marketplace searches in one region | 12,000/s at 3.4 to 4 ms | 45,000/s at 0.9 ms | Missed. [The regional layout](marketplace-peak.md) saturates at 30,238/s, and holds 22,000/s for 60 s at a p99 of 77 ms. A search takes 1.9 ms in the search threads, and 2.8 with all other work of those machines. One run, without AVX-512, before compressed sources. Second passes gained 11% in [text](text-matching.md) and 12% in [rows and sorts](large-shard-costs.md); the profile is flat. |
| T21 | 40 million listings on a node | By estimate 8 ms and 2 kB | 0.8 ms, 1.2 kB | [One harness run](large-node.md) with 30 million listings in 6 shards and 4 GB of heap: **0.92 kB, met**; 0.97 to 1.11 ms, missed. 40 million were not run. |
| T22 | Searches per CPU second beside OpenSearch | 5.5x | 12x | Not measured. Beside 0.3.0, [29 requests](large-shard-costs.md) take two thirds of the CPU on average; `optional_text` takes 1.5 times, and `brand_sellers` 1.09. The latter took **160 to 190 ms** on 6.7 million listings and 7 ms on 3 million, which is unexplained. |
| T23 | A search on gateways and relays | 220 to 570 µs | 100 or 200 µs | Missed: [307 µs, and 197 beside a local copy](search-fixed-cost.md), at 5,000/s with TLS. One thread per search gained nothing. A gateway of the regional run took 350. |
| T24 | A write | 122 µs per copy, 345 WAN bytes | 50 µs, 170 bytes; 10 µs per attribute update | **158 bytes, met.** A copy took 58 to 73 µs on [real processes](cluster-cost.md), before compression added about 4; 73 to 105 in a busy harness. [The leader](leader-cost.md) takes 88 µs, and about 27 per increment. Missed. |
| T25 | Increments | None | 100,000/s; search CPU 1.2x | Missed. [Separate machines](marketplace-peak.md) saved 100,970 increments/s beside 30,059 writes/s, for 30 s and without a WAN, at a lag p99.9 of 1,131 ms. Not repeated since the leader stopped reading sources for them. |
| T26 | Steady lag | p50 211 ms, p99.9 447 to 786 | 185, 300 | Missed. [At 22,000 searches/s](marketplace-peak.md): p50 221 ms, p99.9 358. With 1% loss at a large MTU, the maximum was 655. Shorter ticks were not tried. |
| T27 | One node killed, paused or slow | 2.2 s; 7.6 s if slow | 1.2 s; 2 s | Missed. [At 22,000 searches/s](marketplace-peak.md), one run each: leader killed 1.82 s, paused 1.74; an index node or relay up to 0.76; no failed request. A leader's slow disk took 6.8 s, and 2.02 after [a fix](bugs/682-slow-store-reads-keep-leader.md). |
| T28 | Beside 128 bulk writers | A delete takes 4.2 s; 57% of searches refused | 150 ms above idle; search p99 1.5x; bulks keep 70% | Missed, in [one run on 8 cores](leader-cost.md). Delete p99 342 ms (idle, 136); search p99 204 ms (idle, 36); bulks keep 37%. |
| T29 | A rebuild at the peak | No cutover | 3 min | Missed. [At 22,000 searches/s](marketplace-peak.md), 7% were refused, and the rebuild failed on home's 24 GB disks. At the whole peak of standard searches it had not cut over after eight minutes. |
| T30 | Home is lost | A manual restore | 3 s, no loss | Not run at 30,000 writes/s. [At 1,000](log-regions.md), four runs: no loss, and the slowest write took 1.8 to 2.4 s. A move failed no write, at a lag of 1.4 and 1.9 s; 2.07 s with a home-only log, a miss. The layout raises the median acknowledgement from 60 to 166 ms, and doubles the WAN bytes. |
| T31 | A zone or node is lost | A manual drain | Unattended | [With 200,000 listings](zones-and-lost-nodes.md) and a timeout of 10 s, two copies returned unattended in 14 to 16 s. One of three runs refused 87 searches after the zone's return. |
| T32 | The whole peak | Never run | 640 cores | Missed. [One run of the standard mix](marketplace-peak.md) on 720 cores, 298 of them busy: 197,525 searches/s and 30,030 writes/s for ten minutes, through the leader's death, with about 12,100 failed requests. Its report was lost, so latency and lag are unknown. |
| T33 | Scale | Never run | 3.4x; 0.05 idle cores | Scaling is not measured. [Idle](scale.md), with C1: 0.08 cores on a gateway or index node, 0.2 on a relay, 0.27 to 0.41 on a log node. Missed. |

## Next, in order

1. Fix [684](bugs/684-replacement-appears-complete-too-early.md), which sometimes fails `ZonesIT`. Fix [660](bugs/660-quantization-loses-neighbors.md), and turn graphs on again. Finish [681](bugs/681-reseed-passes-cutover-for-a-deletion.md) and model it. The fixes of 680 to 683 and the FIFO order of an overloaded flow have no second reader.
2. Verify: neither the five-region campaign nor the whole script set has run since 0.3.0. No tester has run the fixes of 304, 330, 373, 465 to 467, 500, 501 and 520. A restore in another region has no model or simulation, and in one run only one of three old log nodes had logged its fence after 20 s. [test-changes](test-changes.md) lists three tests that are now less strict.
3. `brand_sellers` at size, and T22 with an independent mapping. Probes of postings without AVX-512, which took 6% of a search.
4. A rebuild under load: its merges and refusals, and the copies' slow fetch.
5. T25 for five minutes over a WAN, T33, shorter ticks, T28's bulk rate, a campaign with slow nodes and loss, and an hour of churn. A restarted node gets no gradual traffic beyond the router's probes.
6. Real feeds and containers; binary and stored vectors, nested queries, and languages. Regions should show the records after their last tick.
7. The remaining standard names, one test system, the shorter manual, and the pages on performance and sizing.
8. At the release, record the wire schema, and add a stored cluster with update files, mapped postings and compressed sources.
