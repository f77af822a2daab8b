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

## A slow replica looked stalled

**Cause.** A replica reported its position only after a step of up to eight ticks, which takes seconds at 15% of its CPU time. Flow control took that for a stall, and admitted all
4,000 writes/s for another 2.3 s. Also, a region that had just become saturated counted as impaired after half a second without an advance, however long its steps were.

**Fix.** A replica reports each record that it has applied. A saturated region becomes impaired only if it has also stalled for twice its last step, or that step was below `write.min_rate`.
Its backlog is held at 1.3 s, not 1.6, because reported records are not yet searchable.

**Tests.** `ShardApplierTest`, and `FlowControlTest.keepsHoldingWritersForARegionThatAdvancesOncePerSecond`: 54 s of lag after a minute before, and under 3 s now.
`region_slow_nodes_exceed_lag.py --half-load` gave 3.3 s before, and 2.5 and 2.7 s after.

**Cost.** One volatile write for each applied record; not measured. The report's format is unchanged, and a replica of 0.2.0 still reports whole steps.

## What remains

**A sudden loss of most of the speed.** Home admits R writes/s until it reacts, d seconds after the first delayed write. A region that then applies C needs about d × (R/C − 1) for them, plus the link's delay.
d cannot be less than a round trip, so for every controller some C exceeds 3 s: at 250 ms, any C below about R/12. Here d is about 0.7 s, because a backlog counts from 0.6 s on.
In `FlowControlTest`'s model, with R = 3,000, a round trip of 250 ms and a minimum of 200:

| C/R | 70% | 47% | 30% | 25% | 20% | 15% | 10% | 8% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Maximum lag, s | 1.5 | 1.5 | 2.0 | 2.5 | 3.0 | 4.2 | 6.6 | 7.8 |

Between a twelfth and a fifth, an earlier reaction is physically possible. It would have to slow all writers on any report that is 0.1 to 0.3 s late, as is every report of a short stall. That was not built.
Both scripts are at or in that range, and still fail:

| script | C/R | lag |
| --- | --- | --- |
| `region_slow_nodes_exceed_lag.py` | 10 to 19% | 14.4 s before. 10.7 s after, in a run on a busy machine, where the region was saturated before its fault. |
| `region_impaired_link_exceeds_lag.py` | 25%: statuses take about 32 of the link's 125 kB/s | 5.4 and 5.8 s, without the second fix of 82 |

In the second, 44 to 49 records were undelivered when writes reached the floor, which is 3.3 to 3.7 s of the link. The floor itself takes 83% of what the link has left. The rest of the lag is the pacer's: it
sent about 55 of 93 kB/s for 6 s after the queue had drained. [81](081-large-frame-stalls-slow-link.md) has the attempts on that.

**The floor.** With C below `write.min_rate`, lag grows by at least 1 − C/`write.min_rate` seconds per second, whatever flow control does.

## The three eased cases of `FlowControlTest`

They had demanded acknowledgements within 100 ms while a region is below `write.min_rate`. The system does not meet that.

- In two, the region falls from 3,000 writes/s to 150 or less. The first sample mixes both speeds, and looks like a region at 900, whose writers must wait. With a report of each record, they wait up to 235 ms, and
  `detectsAnImpairedReplicaFromItsProgressWithinAStep` allows 300. With whole ticks they wait up to 1.2 s, which was 0.7 s before the last fix.
- In the third, it falls from 500 to 100. Its first 2 s equal those of `holdsWritersThroughAShortDipBelowTheMinimumRate`, where waiting writers keep the 3 s.

## A lower floor, and an earlier reaction

An independent model reader of the records proposed to lower `write.min_rate` temporarily for a connected, saturated region. Both that and the earlier reaction were built in `FlowControlTest`'s model, with R = 3,000, a round trip of 250 ms,
a minimum of 200 and a report of each record. The table has the maximum lag within 40 s of the fall, in seconds.

| C/R | 25% | 20% | 15% | 10% | 8% | 5%, below the floor |
| --- | --- | --- | --- | --- | --- | --- |
| As released | 2.4 | 3.2 | 4.1 | 6.5 | 8.2 | 38, and growing |
| No floor while a region is saturated, and no impairment by it | 2.4 | 3.2 | 4.1 | 6.5 | 8.2 | 12.8 |
| A backlog counts from 0.4 s on, with samples of 0.2 s | 1.6 | 2.1 | 2.9 | 4.4 | 5.6 | 38, and growing |
| Both | 1.6 | 2.1 | 2.9 | 4.4 | 5.6 | 9.6 |

**The floor does not decide the maximum.** Above the floor, the first two rows are equal to the millisecond. A region applies records in order, so the write with the most lag is the last one before home reacts, and no later limit changes what precedes it.
So the proposal cannot make either script pass; in the link's, 3.3 to 3.7 s of records were queued before the floor applied. Below the floor it does end the growth, and lag returns to 1.1 s. But one faulty region then limits all writers without a bound,
here to 95 of 3,000 writes/s, and 3 s is still missed. It was not kept. An operator who prefers that can lower `write.min_rate`.

**The earlier reaction** meets 3 s down to 15%, but mistakes short delays for a loss of speed. It failed three cases of `FlowControlTest`: `doesNotSlowWritesThatTheRegionKeepsUpWith`, `refusesAnOverloadOfIncrementsQuicklyWithoutHarmToOtherWrites`
and `boundsTheLagOfABurstAfterAPauseOfTheWriters`. It was not kept. Neither variant ran on real processes.
