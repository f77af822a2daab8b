# The write path's share of the lag

2027-01-08. **Decision:** batches are compressed by zstd alone, and a busy relay sends partial frames every 10 ms. The tick interval stays.
The goal of 210 ms at the median is **not met**.

## The problem

At the regional peak with a 250 ms round trip, the median lag is 250 ms: acknowledgement 29, tick 29, link 130, apply 33, read point 6,
and the probe's own search 18. The link is 5 ms above its roofline. On one machine the same acknowledgement takes 15 ms, so half of it is
probably the network crossings, the virtual machines' wake-ups and the larger store. That was not isolated.

## Options

One region on a quiet machine of 32 cores, 100,000 listings in 6 shards, 30,000 writes/s and 3,000 searches/s, for 10 s each. The variants
alternated, and each cell has the three rounds. The host withheld much CPU time in the first.

| variant | lag p50, ms | tick p50 | apply p50 |
| --- | --- | --- | --- |
| With `DigramCodec` | 85, 74, 70 | 25, 25, 26 | 17, 13, 11 |
| Without it (kept; the base of the next two) | 183, 70, 74 | 21, 25, 26 | 54, 11, 13 |
| Partial frames after 10 ms, not 30 (kept, from 5 MB/s of log) | 110, 66, 64 | 28, 25, 25 | 23, 9, 7 |
| `tick_interval: 50ms`, which is a tick per 1,000 records | 75, 67, 61 | 17, 16, 16 | 16, 13, 11 |

Earlier frames leave less to index when the tick arrives, and gain 2 to 6 ms. At low rates they would only add wake-ups. More ticks gain 9 ms. They
stay a setting, because their cost on nodes that serve 45,000 searches/s was not measured. Both together would still leave about 235 ms.

## The digram step

It was tuned on the benchmark's invented words. Bytes and µs per record on real text, one run:

| text | digrams and zstd 3 | zstd 3 | zstd 2 | zstd 1 |
| --- | --- | --- | --- | --- |
| 4,000 titles of secondhand listings (CraigslistBargain) | 29.1, 1.3 | 28.6, 0.9 | 29.1, 0.6 | 30.0, 0.6 |
| Such titles with 650 bytes of English prose, in batches of 150 | 298, 10.0 | 294, 7.5 | 305, 5.6 | 319, 4.6 |

It made real batches larger and slower, so only its decoder remains. The benchmark's writes now take 343 bytes on the link instead of 294.

## Not changed

- **Encoding a batch again for each subscriber** copies its payload into a message. In profiles at the regional peak that took 0.02 cores on
  a relay and 0.01 on the leader, so sharing the buffer was not built.
- **The leader's stalls** of about 300 ms ([twenty-million.md](twenty-million.md)) recurred three times in one run, with no collection pause over 45 ms.
  Their cause is still unknown.
