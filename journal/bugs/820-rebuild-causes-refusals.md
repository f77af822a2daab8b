# 820. A rebuild made a busy region refuse searches

**Found by** the [regional peak](../marketplace-peak.md) on separate machines.

**How it showed.** At about 70% of its capacity, the region refused 7% of the searches during a rebuild.

**Cause.** A rebuild and a large merge each kept a minimum share of the cores from the first delayed search on. Together that was more than the nodes had to spare.

**Fix.** Both keep 1/32 of the cores until they have been starved for two minutes; see [rebuild-under-load.md](../rebuild-under-load.md).

**Tests.** `CpuSchedulerTest` and `StarvationTimerTest`. The peak has not been run again.

**Cost.** A lasting overload delays a rebuild, and a large merge, by about 90 s more.
