# 820. A rebuild made a busy region refuse searches

**Found by** the [regional peak](../marketplace-peak.md) on separate machines.

**How it showed.** At about 70% of its capacity, the region refused 7% of the searches during a rebuild.

**Cause.** A rebuild and a large merge each kept a minimum share of the cores from the first delayed search on. Together that was more than the nodes had to spare.

**Fix.** Both keep 1/32 of the cores until they have been starved for two minutes; see [rebuild-under-load.md](../rebuild-under-load.md).

**Tests.** `CpuSchedulerTest` and `StarvationTimerTest`. The peak has not been run again.

**Cost.** A lasting overload delays a rebuild, and a large merge, by about 90 s more.

## The remainder: 0.3% at the regional peak

**Cause,** by reading and in an experiment. After two minutes, a rebuild took an eighth of the cores, or half while its live records lagged, whether or not searches were then refused. Those refusals kept the timer expired until the rebuild ended.

**Fix.** Background work pauses while a backlog of searches has queued for 50 ms, a quarter of the delay at which they are refused. A paused task runs 0.25 ms in every 100.
A congestion that outlasts 10 s of that is not the rebuild's effect, so the rebuild has its share for the next 20 s, and then pauses again. That keeps the fix of 87.

**Rejected.** A second starvation timer, on the time with a backlog. A rebuild that wants more than the spare CPU keeps the queue at the threshold for over half of the time, so that timer would expire too.

**Measured.** [RefusalExperiment](../rebuild-under-load/RefusalExperiment.java) runs the real scheduler on one core, with an expired timer. Other processes shared those cores, so even the control refused reads. One run of 60 s for each cell:

| reads' share of the core | no rebuild | before | after |
| --- | --- | --- | --- |
| 70% | 11% refused | 25%; the rebuild got 20 s of CPU | 9%; 7 s |
| 88%, a lasting overload on those cores | 29% | 43%; 20 s | 41%; 10 s |

Two earlier attempts with Poisson arrivals showed nothing: they were ended before the timer expired. The regional peak has not been run again, and no experiment covers the page cache that a rebuild displaces.

**Cost.** A lasting overload slows a rebuild by another third or more.

**Tests.** `CpuSchedulerTest.rebuildPausesWhileSearchesAreCloseToBeingRefused` and `lastingCongestionPausesARebuildForAThirdOfTheTime`.

## Since 0.6.0

The timer, the pause and their three tests are gone: a rebuild [keeps `rebuild.cpu_ratio`](../node-resources.md#the-rebuilds-share) of the cores. A region
that has less to spare refuses searches during a rebuild, until the operator lowers that setting. `OverloadTest` checks that the rebuild takes no more.
