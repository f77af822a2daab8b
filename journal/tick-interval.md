# The tick interval

2027-01-06, and 2027-01-10. **Decision:** 100 ms, and [a fifth of that under load](#ticks-of-20-ms-under-load).

## The problem

A write waits half a tick interval on average, so a shorter one lowers lag. Every tick costs a reader on each shard, a
report, and an exchange that three relays sync. When each tick also flushed a Lucene segment, that was most of the indexing
CPU. With the memory segment it no longer is, so the trade-off had to be measured again.

## Measurement

`tidemark compare --only tidemark --secure --listings 1000000 --shards 2 --write-rate 3750 --search-rate 1500 --set
tick_interval=T` on `4c07674`: one region, one copy, 11 or 12 cores of a machine that ran two other measurements. Each cell
lists every run; the order was 50, 250, 1,000, 1,000, 250, 50, with the 100 ms runs beside the second, fourth and sixth.
The host withheld much CPU time during the first two.

| interval, ms | lag p50, ms | lag p99, ms | us per write | of which index | of which relays | us per search, mix |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 63, 47 | 206, 79 | 604, 522 | 190, 195 | 229, 186 | 1,018, 1,024 |
| 100 | 92, 74, 78 | 168, 127, 134 | 481, 431, 464 | 124, 158, 161 | 193, 146, 158 | 615, 1,044, 1,009 |
| 250 | 175, 152 | 332, 276 | 438, 474 | 120, 132 | 154, 178 | 1,160, 682 |
| 1,000 | 514, 510 | 1,016, 1,016 | 410, 354 | 114, 101 | 149, 122 | 902, 787 |

## Decision

100 ms stays the default. Under load, ticks now come after half of it ([write-latency.md](write-latency.md)).

- 50 ms saves about 28 ms at the median and 50 ms at p99, for about 20% more CPU per write at this rate. It suits a
  deployment whose farthest region is just over its lag target.
- 250 ms saves nothing that these runs can show, and would use the whole 250 ms target of the median once a 125 ms link is
  added.
- 1,000 ms saves about 17% per write, for six times the lag.
- No effect on searches is visible through their noise of about 300 us.

A tick's cost is per shard and per relay, not per write, so its share should be smaller at 30,000 writes/s. That was not
measured.

## Ticks of 20 ms under load

2027-01-10. A tick now follows after a fifth of the interval once 500 records wait, instead of half once 1,000 wait. Partial frames no longer wait above 2.5 MB/s of log. That threshold was 5 MB/s, and smaller records had taken the peak below it.
The set-up is that of [lease-renewals](lease-renewals.md#measurement); the trial had 2 MB/s, and also the rule for [a late replica](late-replica.md).

| ms | before | after |
| --- | --- | --- |
| Remote lag p50 | 193.5, 195.6, 195.6 | 175.1, 175.1, 173.1 |
| Remote lag p99.9 | 266, 261, 297 | 281, 229, 239 |
| Stage `tick`, p50: the ticks' own gain | 24.7, 24.3, 23.2 | 10.2, 10.4, 9.6 |
| Stage `apply`, p50: smaller steps, earlier frames and the late replica | 11.7, 12.4, 12.2 | 7.8, 7.9, 7.5 |
| Acknowledgement p50; p99 | 13.6, 14.5, 14.6; 40, 43, 47 | 13.3, 13.4, 12.6; 60, 41, 40 |
| Search p50; p99 | 9.2, 9.2, 9.5; 28, 26, 27 | 9.2, 9.2, 9.0; 29, 29, 29 |
| Cores of all nodes | 15.1, 15.7, 15.7 | 16.5, 17.3, 15.7 |

The final rule also demands an average of 15,000 writes/s, and was not timed again. Without that condition, every large bulk at a low rate got an earlier tick. That regime was not measured, and it shifted two tests of the
low-priority limit past their bounds, which showed [how fragile that controller is](admission-classes.md#the-controller-on-other-seeds).

So 20 ms of lag cost about 6% more CPU time. **The cost to searches at their peak is not measured:** a cached response lasts one tick, and 2,000 searches/s hardly repeat within one. If they lose over 5% there, this should be reverted.

Tolerances that counted ticks would have shrunk by 2.5. `PointDistance` now awaits a shard for 2 s of the point's progress, and a replica keeps each tick for 24 more instead of 16.
We did not multiply all of its held ticks by 2.5: a relay compares every tick with every replica's list, so a stalled point would cost six times as much. One simulation seed in 32 has ticks of 20 ms.
