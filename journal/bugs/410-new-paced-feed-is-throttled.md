# 410. A paced feed that has just started is throttled as a batch job

**Fixed.** No write was lost.

**How it showed.** A feed that the region could apply waited for 10 s and got 429.

| trigger | effect |
| --- | --- |
| Eight bulks of 500 a second, which started 3 s before searches queued | A bulk took up to 10.4 s, against 0.2 s with `priority=normal`. |
| Increments whose ramp started under a new leader's initial limit, or on cold nodes | Of 10,000 standard writes and 30,000 increments a second, none was saved for 20 s, and then 1,318 and 1,652. The region was current. |

| cause | fix |
| --- | --- |
| The leader predicted waits from its initial limit, which ends within 3 s. Its refusals made the flow unthrottled. | The prediction omits that limit, and allows for growth while no region has a queue. |
| The duration of a region's queue was summed over the whole term. After the first 0.7 s, every brief queue set the capacity to 88% of the write rate. | Only a queue that lasts for 0.7 s measures the capacity. |
| The capacity then rose by 1.2% a second. | It returns quickly to 85% of the rate before the queue, and doubles each second after 7 s. |
| A growing backlog needed a new peak in four consecutive intervals, which few large bulks rarely have. | Two intervals without a peak may lie between them. |
| Low bulks waited for up to 10 s. By reading, they held all 4,096 connections of `bench`, so its standard writes waited in the client. | An overloaded flow's requests wait for 0.25 s. |
| All flows of a class shared one queue, so one flow's overload refused the others. | Each flow has its own queue and bounds. |

**Tests.** `FlowControlTest.keepsPacedIncrementsNormalThatStartUnderTheInitialLimitOfALeader` and `refusesAnOverloadOfIncrementsQuicklyWithoutHarmToOtherWrites`,
`LowPriorityLimitTest`, and `WriteClassifierTest.recognizesANewPacedFeedOfLargeBulksByItsBacklog`. The first trigger was not repeated on real processes.

**What remains.** An overloading flow is normal for its first 10 s, in which the region is about 1.2 s behind. [admission-classes.md](../admission-classes.md) has the measurements.
