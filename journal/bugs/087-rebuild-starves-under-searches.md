# 87. A rebuild does not end under a lasting search load

**Found by:** a model reader of the project's own benchmark records.

**How it showed:** While searches queued at one index node, a rebuild of 200,000 documents had not ended after 150 s.

**Cause:** `CpuScheduler` suspended all background work while any search had been queued for 10 ms. A fixed share would not do either: a generation
that applies live writes more slowly than they arrive never becomes ready.

**Fix:** Delayed searches hold background work to its eighth of the cores, and no longer suspend it. While a step of its live records has taken over 200 ms, it gets half.

**Tests:** `CpuSchedulerTest`; the script `rebuild_starves_under_searches`, whose rebuild now took 14 s, and none of whose 355 searches failed.

**Cost:** An overloaded node gives that share to the rebuild, and so refuses more searches until it ends; not measured at the peak load. Only more CPU
avoids those refusals. A layout whose live writes need more than half of a busy node's cores still cannot catch up.

**Tried in vain:** The first script's searches were so slow that 99% got 429. Lighter ones, of which none is refused, show the same stall.
