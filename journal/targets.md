# Status of the targets

2027-01-09. No target is met yet. The figures for 0.3.0 are from [the manual](../docs/performance.md) and from model testers' runs on separate machines.

| | what | 0.3.0 | target | now |
| --- | --- | --- | --- | --- |
| T20 | Marketplace searches in one region | 12,000/s at 3.4 to 4 ms | 45,000/s at 0.9 ms | Not measured. The [new shard](shard-storage.md) is designed, and not built. In [an experiment](mapped-postings.md) with one segment, a text search of 20 million listings takes 426 µs instead of 1,420, without parsing or fetching. |
| T21 | 40 million listings on a node | By estimate 8 ms and 2 kB | 0.8 ms, 1.2 kB | Not measured. By estimate, the design needs 1.2 to 1.3 kB with compressed sources. |
| T22 | Searches per CPU second beside OpenSearch | 5.5x | 12x | Not measured |
| T23 | A search on gateways and relays | 220 to 570 µs | 100 or 200 µs | Not measured |
| T24 | A write | 122 µs per copy, 345 WAN bytes | 50 µs, 170 bytes; 10 µs per attribute update | Not measured. [An experiment](ordered-copies.md) outside the product takes 4 to 10 µs per update, without decoding or commits. |
| T25 | Increments | None | 100,000/s; search CPU 1.2x | Not measured. In that experiment, a search's work on rows is 1.0 to 1.2x up to two ticks behind, and up to 2.2x at 39. |
| T26 | Steady lag | p50 211 ms, p99.9 447 to 786 | 185, 300 | Not measured. Packet loss is not addressed. |
| T27 | One node killed, paused or slow | 2.2 s; 7.6 s if slow | 1.2 s; 2 s | Not measured at the peak. At 3,000 writes/s without a WAN, three runs, not alternated: a [leader's slow disk](slow-leader.md) 1.3 to 1.5 s (before, 3.2 to 3.9), its slow CPU 0.9 to 2.05 s (2.9 to 5.1), a miss. [A log node that only sends slowly](bugs/304-log-node-that-sends-slowly.md) still breaks P1. |
| T28 | Beside 128 bulk writers | A delete takes 4.2 s; 57% of searches refused | 150 ms above idle; search p99 1.5x; bulks keep 70% | Missed, in [single runs on a busy machine](admission-classes.md). Delete p99 432 ms (before, 5 to 6 s; idle, 160 to 220 ms). No search refused, p99 79 ms (idle, 29 to 51). Bulks keep 37%; the cause is not isolated. |
| T29 | A rebuild at the peak | No cutover | 3 min | Not measured |
| T30 | Home is lost | A manual restore | 3 s, no loss | Not measured. Ratis is now behind one package. |
| T31 | A zone or node is lost | A manual drain | Unattended | Not measured |
| T32 | The whole peak | Never run | 640 cores | Not measured |
| T33 | Scale | Never run | 3.4x; 0.05 idle cores | Not measured |

## Next, in order

1. Verify: the five-region campaign and the whole script set have not run since 0.3.0, nor the scripts of 81, 84, 141 and 246 with the admission classes. No tester has tried the fixes of 373, 400 and 406.
2. Settle the suspected wrong answers at the ends of bugs 275, 331 and 406. Fix 410, 401 and 304; the first two are new since 0.3.0.
3. Build the shard in the tracks of [shard-storage](shard-storage.md). Its first section, the record of an attribute update, precedes the others.
4. Zones and log nodes in three regions; a search's fixed cost; T28's bulk rate; packet loss; staggered flushes; `/_ready`.
5. `MemberSupervisor`'s states, the remaining standard names, one test system, and the shorter manual.
6. At the release, record the wire schema, and add a stored cluster for any later format.
