# 822. Searches get 429 for minutes after a rebuild's cutover (open)

**Found by** [the regional run](../marketplace-peak.md#question-4-do-rebuilds-now-end-at-the-regional-peak-and-do-increments-hold-over-the-wan), once.

**How it showed.** A local rebuild cut over with commits of up to 1,950 files, and about 5 GB for 2.8 GB of merged data. Under 15,000 searches/s and 100,000 increments/s, 6% of the searches were then refused.
After seven minutes, one replica still had 70 segments, where the others had 3 to 5. All four nodes of that shard were saturated, and the other eight were not. The replica merged within two minutes once the load stopped.

**Cause, by inference.** A parallel backfill writes small segments, and the cutover does not wait for their merges. They make searches slow, and queued searches hold large merges to 1/32 or 1/16 of the cores.
That does not explain the three saturated nodes with few segments. The most incremented listings may have been in that shard.

**To do.** Repeat it without increments. Then compare a larger share for the merges of a shard with many segments against a cutover that waits for them. There is no test yet.
