# Status of the targets

2027-01-09. No target is met as a whole. The figures for 0.3.0 are from [the manual](../docs/performance.md) and from model testers' runs on separate machines.

| | what | 0.3.0 | target | now |
| --- | --- | --- | --- | --- |
| T20 | Marketplace searches in one region | 12,000/s at 3.4 to 4 ms | 45,000/s at 0.9 ms | Missed, and not run at its size. [Real processes](cluster-cost.md), 4 million listings, three alternating runs: 935 to 1,160 µs per search, against 732 to 1,084 in 0.3.0, so no gain. [One shard](planner.md) of 3 million was 1.3 to 1.6 times cheaper in one run on a busy machine; the difference is unexplained. Much of the cost is per segment. |
| T21 | 40 million listings on a node | By estimate 8 ms and 2 kB | 0.8 ms, 1.2 kB | Not measured. A shard's files [grew by a fifth](text-executor.md), to about 1.56 kB per listing without compressed sources. Access paths add 113 bytes. |
| T22 | Searches per CPU second beside OpenSearch | 5.5x | 12x | Not measured. Four review requests are [6 to 14% slower](planner.md) than in 0.3.0, and five filter requests up to 2.9 times, before a change that was not timed beside it. |
| T23 | A search on gateways and relays | 220 to 570 µs | 100 or 200 µs | Missed: 284 to 357 µs at 5,000 searches/s, with separate roles. [Later changes](search-fixed-cost.md) saved 7% of a gateway's share in one run. No second design was tried. |
| T24 | A write | 122 µs per copy, 345 WAN bytes | 50 µs, 170 bytes; 10 µs per attribute update | [Real processes](cluster-cost.md) at 20,000 writes/s: **158 bytes, met.** 58 to 73 µs per copy (0.3.0: 96 to 161), and 88 to 129 soon after a load. The leader is unchanged at 98 to 103 µs. An attribute update takes [6 to 7 µs](update-tables.md) in a harness; in an overloaded cluster, 11 to 17 per copy and 47 to 80 on the leader. |
| T25 | Increments | None | 100,000/s; search CPU 1.2x | Missed. One machine saved 28,714 and 44,773 of 100,000 increments/s, at a lag of up to 21 s that includes the acknowledgement. A third run saved nothing for 15 s, which is unexplained. |
| T26 | Steady lag | p50 211 ms, p99.9 447 to 786 | 185, 300 | Missed below the peak, on one shared disk: p50 201 to 217 ms, p99.9 332 to 643. With 1% loss, [parity](packet-loss.md) takes the channel alone from a maximum of 754 ms to 339 and 369; not measured end to end. |
| T27 | One node killed, paused or slow | 2.2 s; 7.6 s if slow | 1.2 s; 2 s | Not measured at the peak. At 3,000 writes/s without a WAN, three runs, not alternated: a [leader's slow disk](slow-leader.md) 1.3 to 1.5 s (before, 3.2 to 3.9), its slow CPU 0.9 to 2.05 s (2.9 to 5.1), a miss. [A log node that only sends slowly](bugs/304-log-node-that-sends-slowly.md) now costs 1.2 s in the simulation. |
| T28 | Beside 128 bulk writers | A delete takes 4.2 s; 57% of searches refused | 150 ms above idle; search p99 1.5x; bulks keep 70% | Missed, in [single runs on a busy machine](admission-classes.md). Delete p99 432 ms (before, 5 to 6 s; idle, 160 to 220 ms). No search refused, p99 79 ms (idle, 29 to 51). Bulks keep 37%; the cause is not isolated. |
| T29 | A rebuild at the peak | No cutover | 3 min | Not measured |
| T30 | Home is lost | A manual restore | 3 s, no loss | Not run at 30,000 writes/s. [At 1,000](log-regions.md), four runs: no loss, and the slowest write took 1.8 to 2.4 s. A move failed no write, at a lag of 1.4 and 1.9 s; 2.07 s with a home-only log, a miss. The layout raises the median acknowledgement from 60 to 166 ms, and doubles the WAN bytes. |
| T31 | A zone or node is lost | A manual drain | Unattended | [With 200,000 listings](zones-and-lost-nodes.md) and a timeout of 10 s, two copies returned unattended in 14 to 16 s. One of three runs refused 87 searches after the zone's return. |
| T32 | The whole peak | Never run | 640 cores | Not measured |
| T33 | Scale | Never run | 3.4x; 0.05 idle cores | Not measured |

## Next, in order

1. Remove the loss of [501](bugs/501-second-home-is-never-fenced.md); its file has a design. Model the fixes of 500 and 501. Explain the 15 s without a saved write in T25's third run, and fix 410. Settle the two [observations on hidden fields](attribute-updates-test.md).
2. Verify: neither the five-region campaign nor the whole script set has run since 0.3.0. No tester has tried parity, or the fixes of 304, 330, 373, 465 to 468, 500, 501 and 520. [test-changes](test-changes.md) lists gaps in the simulation's checks.
3. Profile an index node under the marketplace mix: it takes about twice the CPU of the shard alone, and both versions refuse searches beside idle cores. Then the cost per segment, and 20 million listings.
4. The leader's CPU (T24, T25); the merge policy, which merges 23 to 40% more than its predecessor; a search's fixed cost.
5. The regional peak, and then the whole one. T28's bulk rate, warm-up and `/_ready`, shorter ticks, a campaign with slow nodes and loss, and a restore that keeps the cluster's identity.
6. The remaining standard names, one test system, and the shorter manual.
7. At the release, record the wire schema, and add a stored cluster with update files and mapped postings.
