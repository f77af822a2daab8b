# Slow machines, batch jobs and the steady path: status

2027-01-09. **Decision:** the tick interval stays. Flushes and small merges yield the core to searches. T26 and T28 are still missed.

## Shorter ticks
One run each of 14 s, with 1,000 writes/s and 200 searches/s, on four cores of a busy machine and with C1 only. At the peak, ticks come every 50 ms.

| interval, ms | tick stage, p50 | lag, p50 | cores of the index node |
| --- | --- | --- | --- |
| 50 | 28 | 192 | 0.39 |
| 25 | 14 | 199 | 0.44 |

The tick stage gains 14 ms, but the other stages lost as much on the saturated cores. [Quieter runs](write-path-lag.md) gained 9 ms. The relays' CPU was not measured.
Even without any wait for a tick, [the peak's](marketplace-peak.md) 221 ms would be 197, against the target of 185. Held readers and the read point's wait count ticks, so shorter ones would also halve their tolerance.

## A bulk job beside searches
A search yields its core while a live step is pending, which under a bulk job is almost always. Flushes and merges under 512 MB never yielded back, so each got a whole time slice for a search's 0.25 ms. They now yield too,
and keep half of a contended core. These are single runs on an index node of two cores, with 60,000 listings, 1,000 marketplace searches/s and 500 writes/s. They preceded the rule that keeps half.

| | no job | job, before | job, after | the job alone |
| --- | --- | --- | --- | --- |
| Search p99, ms | 158 | 1,073 | 524 | |
| Refused searches in 20 s | 0 | 11,872 | 1,882 | |
| Delete lag p99, ms | 270 | 2,867 | 688 | |
| The job's writes/s | | 5,852 | 1,662 | 10,320 |

**The runs do not test T28.** The JIT compiler took 0.5 to 0.8 of the two cores throughout, so the node was saturated even without the job. That may also explain the [earlier bursts](admission-classes.md#overloads-and-brief-queues) of
queued searches. In the second column the leader changed, and why the job was not throttled is unknown. A valid run needs a warm-up of minutes, or larger nodes. The controller is unchanged.

## The other items

| item | status |
| --- | --- |
| The stream after a failover | Open. At the regional peak, a leader's death gave 1.8 s of lag, and a relay's up to 0.76 s, against a target of 1.2. |
| Packet loss | [Parity](packet-loss.md) is built, and was compared with duplicates. It has not run on a whole cluster at an MTU of 1,500. |
| The steady tails | In the regional run with a rebuild, the WAN stage had a p99.9 of 245 ms, and acknowledgements a p99 of 81 ms. The earlier 336 and 449 ms are unexplained. |
| A restarted node | `/_ready` exists. The router treats the node as slow, and warms it with duplicated reads. Its warm-up has not been timed again. |
| Bugs [75](bugs/075-slow-second-copy.md) and [84](bugs/084-slow-region-holds-nobody-back.md) | Open as described there. Admission classes change neither `write.min_rate` nor the reaction to a sudden loss of speed. Their scripts were not run again. |
| Bug [81](bugs/081-large-frame-stalls-slow-link.md) | Open. What remains is in the pacer, which flow control does not change. |
| `wan_bytes.live` | Corrected: bug [302](bugs/302-wan-bytes-jump.md). |
| `five_region_slow_campaign.py` | **It has never passed.** One run with two regions on six cores of a busy machine set the losses, slowed a disk and killed a node. It was over 3 s behind before the first fault, and reached 30 s. It ran no slow CPU. |
