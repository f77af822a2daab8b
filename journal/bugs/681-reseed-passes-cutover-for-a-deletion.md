# 681. A re-seed's deletion moved the point past a cutover to a lost shard

**Found by** simulation seed 535, as a violation of I8. The index would have answered 503; no wrong answer was seen.

**Cause.** A deleted index justifies passing such a cutover only at the deletion's own tick. The selector took the first tick that it knew. Here a restore had lost one index, the relays had skipped a gap,
and a dead node kept the other index from being built, so the first known tick was a later one.

**First fix.** Past a re-seed, a deletion passed such a cutover only at the tick that follows a catalog. A gap without a re-seed, or one that ends at a later catalog, could still do the same.
`deletion_tick.pml` finds that with `TICK_AFTER_CATALOG`.

**Fix.** The order of the two changes matters, and the tick does not: if the cutover came first, every tick that shows the deletion passes it. So the selector looks among the relay's stored catalogs for one that has both the new
generation and the deleted index. Without one the region waits, as it does with one index.

**Tests.** The model; `CandidateSelectorTest.passesACutoverToALostShardForADeletionOnlyIfTheCutoverIsKnownToPrecedeIt`; seed 535. `CutoverChecker` is unchanged.

**Cost.** If a gap hides both changes, or no replica holds a tick between the deletion and a later cutover, the deleted index keeps answering, labelled stale, and keeps its files until the new shard is complete or another index advances.
