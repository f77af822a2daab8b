# Status of the targets

2027-01-09. Of the fourteen targets, T30 is met. [The manual's table](../docs/performance.md) has each current figure and its source; this one adds 0.3.0 and the cause of each miss.

| | 0.3.0 | now | cause of the miss, and what is not measured |
| --- | --- | --- | --- |
| T20 | 12,000 searches/s | Saturates at 30,238 to 37,150; target 45,000 at p99 50 ms | A search takes 1.9 ms in the search threads, against 0.9. Second passes gained 11% in [text](text-matching.md) and 12% in [rows and sorts](large-shard-costs.md), and the profile is flat. The only ten-minute run refused 1.6% of 28,000/s. |
| T21 | By estimate 8 ms and 2 kB | 0.92 kB, met; 0.97 to 1.11 ms; both at 30 million | Six shards pay the cost per segment 30 times. 40 million were not run. |
| T22 | 5.5x | 6.3x on the mix; 7.1x outside it; 5.7x on cars | Gateways and relays take half of what 12x allows. [Seven requests](cars.md#beside-030) take 1.04 to 1.34 times as long as in 0.3.0, and a `nested` filter alone three times as long as in OpenSearch. |
| T23 | 220 to 570 µs | 307 µs; 197 beside a local copy | Sockets and TLS. One thread per search gained nothing. |
| T24 | 122 µs, 345 bytes | 158 bytes, met; 52 to 105 µs per copy; 88 on the leader, and 27 per increment | See [leader-cost](leader-cost.md) and [cluster-cost](cluster-cost.md). |
| T25 | None | 100,538/s for 300 s over the WAN, met; lag p99.9 655 ms | Searches queued, perhaps through [822](bugs/822-rebuilt-shard-stays-unmerged.md). The rise of CPU per search was not isolated. |
| T26 | p50 211, p99.9 447 to 786 | p50 221 ms, p99.9 358, at 22,000 searches/s | [Ticks of 25 ms](lag-status.md) gained nothing overall. Loss at an MTU of 1,500 was not run on separate machines. |
| T27 | 2.2 s; 7.6 s if slow | 1.82 s; 2.02 s on a slow disk | Only the leader's faults miss. |
| T28 | A delete takes 4.2 s | Delete p99 342 ms; bulks keep 37% | [A second attempt](lag-status.md) gave no valid measurement. |
| T29 | No cutover | 427 s from local data, 897 s from home; 0.3% refused | One copy builds each shard, on the 1.4 cores that searches leave ([roofline](rebuild-under-load.md#the-roofline)). Both cutovers came after the load. |
| T30 | A manual restore | **Met:** 1.68 s and no loss; a move has 1.7 s of lag | One run each. Raft's WAN bytes were measured only at 1,000 writes/s, where the layout doubles the total. A move of a home-only log took 2.07 s of lag. |
| T31 | A manual drain | Unattended in 14 to 16 s, at 200,000 listings | One of three runs refused 87 searches. |
| T32 | Never run | 197,525/s of the standard mix on 720 cores | It follows from T20. The one run's report was lost, and it was not repeated. |
| T33 | Never run | 3.6x, met; lag p99.9 0.65x, met; 0.15 idle cores | An index node sends seven control requests every 100 ms, which set the failover times. |

## The final checks

| check | result |
| --- | --- |
| [Recorded clients against each promise](final-promise-check.md) | One wrong answer outside the fault model, [860](bugs/860-old-and-empty-relay-disks.md). It ran at low rates, before the last fixes. |
| [Faults at the regional size](marketplace-peak.md#faults-at-that-size) | No loss and no wrong answer. The audit failed on lag and availability at home, which had one copy. |
| [Both five-region campaigns](fault-campaign.md#the-campaigns-on-040) | **Not passed.** Each was starved of CPU before its first fault. |
| [0.3.0 against the final code](cluster-cost.md), three times each | A copy takes half the CPU per write, and the lag p99.9 is under half. The leader and a search on the index node are within the noise. |
| 20,000 new simulation seeds | **Not run.** |
| [An hour of churn](churn.md) | No drift of disk, CPU or lag on a small index. Memory rose until near the end. |
| A rolling upgrade from 0.3.0 under load, and the stored data of every release | `MembershipIT` and `StoredClusterIT` |
| The whole set of reproduction scripts | **Not run.** By reading, [four](final-fix-test.md) cannot finish their set-up. |

## Next, in order

1. Attribute [801](bugs/801-weekly-count-differs-from-opensearch.md). Make the relays detect 860. Make `export --data-dir` fail at a corrupt entry. Copy or refuse a dynamic template's `copy_to` inside `nested`.
2. Run both campaigns, the seeds and the scripts on an idle machine. No tester has run the fixes of 275, 304, 330, 331, 406, 467, 520, 681, 682, 683, 701, 702 and 840 to 844. Two branches of `CpuScheduler` [have no test](test-changes.md).
3. Rebuilds under load: [820](bugs/820-rebuild-causes-refusals.md) to 822. Then T28's bulk rate, and the requests that are slower than in 0.3.0.
4. A region without home stays at its last tick, [by a decision on cost](restore-in-another-region.md). The simulation cannot run the two Raft groups of a restore elsewhere.
5. Vectors in binary, and their CPU target. Japanese, Polish and Ukrainian analysis, whose libraries were not available. 20,000 synonym rules take 1.5 s to change. The container files have never run in an engine.
6. About 310 Python scripts remain, in several cluster classes. Stored components keep their old names, such as `founders` and `replayFloorSeqNo`, and so does the message `DeleteScan`.
