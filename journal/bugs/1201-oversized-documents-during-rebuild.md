# 1201. Oversized nested documents exhausted a small heap during a rebuild

**Found by** an independent model tester of the core, on real processes. It is a remainder of 927.

**How it showed.** With a heap of 512 MB and a rebuild that awaits its cutover, two or three saved documents of 1.9 million n-grams in `nested` objects ended a node, and then every node at its restart. Four passed without the rebuild.

**Cause.** `LuceneNodeStorage` had separate `OversizedBuffers` for live and for yielding work, each with at least one permit. So a node indexed the record for both generations at once.

**Fix.** A node has one set of permits, sized by both pools. Live records get a permit first. While one waits for a shard that yields, `CpuScheduler` runs all tasks of that shard as `apply`.

**Rejected.** Running each holder at live priority, as the tester proposed. The holder also waits for its shard's flushes, which have other threads. And a rebuild of such documents would take a core from searches although nobody waits.

**Cost.** On a small heap, an oversized live record can wait for one oversized document of a rebuild.

**Tests.** `OversizedBuffersTest.documentWaitsUntilTheOversizedBufferOfAnotherShardIsOnDisk` with both priorities, `liveRecordGetsThePermitBeforeAnEarlierBackfill`, and `CpuSchedulerTest.rebuildDoesNotYieldWhileALiveRecordWaitsForIt`.
`stress_oversized_documents_during_rebuild --nested --heap 512m` failed before the fix, and passed with four saved documents.
