# The cost of the fixes in 0.5.0

2027-01-10. **The fixes raise a write's latency at p90 about threefold, and at p99 about fourfold.** Lag rises by about 50 ms at p99. CPU time does not change measurably. The fixes stay, because they prevent lost writes.

0.4.0 (`703c4d5d`) and `937b7b37` ran alternately, three times each, on 32 cores of an AMD EPYC. Each run had `local up --regions 3` and 100,000 listings, and then three loads of `bench`. No request failed.
The host withheld CPU time, most of all from the first run of each version and the third of 0.4.0.

| load | figure | 0.4.0 | `937b7b37` |
| --- | --- | --- | --- |
| 5,000 writes/s and 500 searches/s, 30 s | Write p50, ms | 12.9, 10.4, 184.3 | 30.9, 11.9, 11.3 |
| | Write p90, ms | 23.4, 17.9, 528.4 | 124.4, 50.9, 54.8 |
| | Write p99, ms | 71.7, 29.8, 1,130.5 | 212.0, 121.3, 120.8 |
| | Lag p99 in `eu`, ms | 332, 266, 1,458 | 424, 313, 313 |
| | Search p99, ms | 28.8, 18.7, 366.6 | 38.9, 17.9, 16.1 |
| 5,000 writes/s, 15 s | Write p90, ms | 17.7, 13.5, 20.0 | 54.3, 47.4, 48.9 |
| | Write p99, ms | 31.4, 20.2, 36.6 | 126.5, 101.4, 113.7 |
| | Lag p99 in `eu`, ms | 272, 252, 268 | 309, 303, 301 |
| | CPU of all nine nodes, ms per write | 1.71, 1.40, 2.01 | 1.67, 1.58, 1.52 |
| 2,000 searches/s, 15 s | CPU of all nine nodes, ms per search | 2.66, 2.58, 2.13 | 2.50, 2.60, 2.56 |

The CPU figures include the nodes' idle work and compilation.

**The cause** is probably the [lease](bugs/1010-abandoned-bulk-revives-deleted.md) of an overtaken write, which its gateway renews every 50 ms. In a simulated home with this load and two gateways, 14% of the writes waited for a renewal or a reservation; with one gateway, none did.
An earlier comparison, at `1f4bd8bd`, had leases but no reservations: p90 was 48 to 52 ms against 15 to 16, and p99 76 to 80 ms against 22 to 26. A renewal on demand could shorten the wait, and has not been built.
