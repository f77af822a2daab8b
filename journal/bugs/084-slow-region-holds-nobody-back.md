# 84. A slow region exceeds 3 s, and writers are not held back

**Partly fixed.**

**Found by** the fault campaign, and by reading the journal of flow control.

**How it showed.** An index node got 15% of its CPU time under 2,000 writes/s. All were admitted, and lag reached 11.3 s in 20 s. A link at a third of the write rate gave 17.4 s.

**Cause.** A region under half of its earlier rate counted as impaired, and deliberately slowed no steady writer. The estimate of its capacity also took seconds to fall, and at a third of the speed each second adds two of lag.

**Fix.** Only a region that has stalled, or is no faster than `write.min_rate`, is impaired. From a backlog of 0.6 s on, the rate between its latest advances replaces a higher estimate.

**Tests.** `FlowControlTest.slowsSteadyWritesForARegionThatLosesMostOfTheirRate`: 16 to 21 s before, and 1.5 to 2.4 s after. `keepsHoldingSteadyWritersThroughALongStepOfASlowRegion`. Single runs on five shared cores:

| script | before | successive versions of the fix |
| --- | --- | --- |
| `region_slow_nodes_exceed_lag.py --half-load` | 11.3 s | 3.6 s |
| The same at 4,000 writes/s, about five times what the node then applies | 8.6 s | 10.6, 4.7, 19.6 s; not run on the last version |
| `--leader`: the leader lacks CPU time | 2.5 s | 1.5 s |
| `--cold`: the load starts with the nodes | 2.1 s | 3.3, 2.0 s |
| `region_impaired_link_exceeds_lag.py` | 17.4 s | 17.0, 18.2, 18.2 s, all without the fix of 81 |

So the campaign's slow leader and cold nodes were not reproduced at this size.

**Cost.** One slow region now slows the writers of all regions, down to `write.min_rate`: from 2,000 to about 620 writes/s in the first row, and the rest get 429. A region that slows down and then stalls holds
them back for up to 6 s in vain. A healthy cluster's peak throughput was not measured.

**Tried in vain.** The first versions passed the simulation and failed on real processes, because they took a gap between advances for a stall. An overloaded replica advances in steps of about 2 s, and each release admitted several
seconds of backlog. A node with little CPU time also drops out of the reports, which made its region look current.

Holding writers until 3 s after any slow sample gave 2.7 s in the first row, in one run. It also delayed writes by 1.7 s for a region below `write.min_rate`, where `FlowControlTest` allows 1.5 s, so it was removed.
It is the next thing to try.

**What remains.** Both scripts still fail. A slow replica's first long step counts as a stall, and releases the writers for about 2 s. Also, the first sign of a slowdown reaches home after about 0.6 s. What was saved until then takes 0.6 s divided by the remaining share of the write rate, so below about a quarter no
admission rule keeps the 3 s; only more CPU or bandwidth does. The same holds below `write.min_rate`. In the link's script, writes fall to that rate within 0.7 s, but the stream then delivers little more than it.
