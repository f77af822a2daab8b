# An hour of churn

2027-01-09. **Disk, CPU and lag did not drift. Memory rose for 50 minutes, and had almost levelled off.** The index was small, so this says little about large merges.

[churn.sh](churn.sh) ran once at `6503ccb2`: three nodes with 1 GB heaps on four cores of a busy machine, with 60,000 listings, 300 writes/s and 20 marketplace searches/s. That is 18 writes per listing.
On four cores, a local cluster uses only the C1 compiler, and timers that are five times longer. No request failed, and no check found a violation.

| minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
| --- | --- | --- | --- | --- | --- | --- |
| Cores of all nodes | 3.1 | 3.2 | 2.7 | 2.8 | 2.5 | 2.6 |
| Median search, ms | 130 | 54 | 10 | 12 | 11 | 110 |
| Median lag, ms | 372 | 208 | 91 | 96 | 95 | 387 |
| Maximum lag, ms | 1,417 | 983 | 958 | 389 | 3,080 | 1,229 |

- Latency and lag were high at both ends, when the machine was busiest, and its host withheld up to a quarter of the CPU time. The one lag above 3 s was not examined. The lag probes dominate the CPU, so the cost of one search is not resolved.
- After the first minutes, the index directories had 143 to 184 MB, the logs 406 to 572 MB, and the relays 147 to 193 MB.
- The nodes' anonymous memory rose from 3.3 to 4.8 GB in all, by only 49 MB in the last 11 minutes. Heaps that grow to their limit would explain that; the live heap was not sampled.
- A first attempt with 300,000 listings, 1,000 writes/s and 100 searches/s saturated the four cores, and was stopped after eight minutes.
