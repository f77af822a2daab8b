# 410. A paced feed that has just started is throttled as a batch job

**Open.** Seen once on real processes, at `a9939684`, and not repeated. No write was lost.

**How it shows.** A feed that the region can apply waits for 10 s and gets 429 while searches queue.

**Reproduction.** Run `local up --regions 1 --heap 1g` on five cores, and send everything to one gateway.

1. Create an index of two shards, with a `long` field `n` and a `keyword` field `k`. Write one document twice a second throughout.
2. Load 150,000 documents with unique values of `k`, in bulks of 50,000 and 100,000.
3. For 20 s, send eight bulks of 500 `index` operations per second, in an open loop.
4. From the third second on, let 24 clients search without a pause, with a random `range` on `n` and a `terms` aggregation on each field.

| one run each | highest latency of a bulk | writes with 429 | answered searches |
| --- | --- | --- | --- |
| No `priority` | 10.4 s | 100 of 80,000 | 200 |
| `priority=normal`, next on the same cluster | 0.2 s | 0 | 445 |
| 0.3.0 | 0.3 s | 0 | 185 |
| No `priority`; 40 s, with searches from the 15th second, and without the single writes | 0.4 s | 0 | 447 |

**Cause, by reading.** A `WriteFlow` of bulks over 128 items starts as unthrottled, and earns its allowance only while its requests do not queue.
It leaves that state under queueing only after a new peak in four consecutive intervals. Delayed searches lower the low class to `write.min_rate`, which is half of this feed's rate.
The flow's states were not observed.

**Workaround.** Send the feed with `priority=normal`.

**A second trigger.** Paced increments whose ramp starts under a new leader's initial limit become low, and then get about 500 writes/s beside 30,000 others, although the region is current.
A real cluster with saturated CPUs saved 590 of 12,000 a second. By reading, refusals keep the flow unthrottled, while `LowPriorityLimit` grows by only 1.2% a second.

**Test.** `FlowControlTest.throttlesPacedIncrementsThatStartUnderTheInitialLimitOfALeader`, an expected failure.
