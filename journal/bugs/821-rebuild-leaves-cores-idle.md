# 821. A rebuild took over eight minutes beside idle cores

**Found by** the [whole peak](../marketplace-peak.md) on separate machines.

**How it showed.** Shards of 6.7 million listings took up to 450 s, on nodes with 3.5 idle cores. Their copies then needed another minute.

**Causes.** One thread indexed a shard's chunks and its live records. A large merge slept beside live records although cores were idle. Copies fetched 57 MB/s.

**Fix.** See [rebuild-under-load.md](../rebuild-under-load.md). Its gain has not been measured.

**Tests.** `ParallelLoadTest`, and `CpuSchedulerTest.largeMergeOfARebuildUsesAnIdleCoreBesideItsLiveStream`. No test covers the rate of a copy.

**Open.** At the regional peak, a rebuild took seven minutes against a target of three, and the fixes of 820 and 822 lengthen it. One node indexes each shard, so its spare cores bound the rate. Building a part on each copy has not been tried;
[rebuild-under-load.md](../rebuild-under-load.md#parallel-loading) lists what it needs. `rebuild_leaves_copies_idle` shows that cause, and is expected to fail.
