# The tick interval

2027-01-06. **Decision:** 100 ms, and half of that under load. [write-path-lag.md](write-path-lag.md) measured it again at 30,000
writes/s, and kept it.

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
