# 123. A lost shard fails another index's `_msearch` items, and keeps a deleted index searchable

**Found by** an independent model tester of the core.

**How it showed.** With one index's only shard lost, an `_msearch` over two indexes got 503 as a whole. After the intact index was deleted, it kept answering.

**Cause.** An unavailable shard makes the whole read start again, and at the deadline it failed the whole read; `_mget` did the same. And the point moved only if some remaining index held the tick.

**Fix.** At the deadline a read makes one last attempt, in which an unavailable shard is an ordinary error of its item. The point also passes a deletion if every remaining index is lost, and so loses nothing.

**Tests.** `LostShardTest`, `CandidateSelectorTest.passesTheDeletionOfAnIndexAlthoughEveryOtherIndexIsLost`, and `core_lost_shard_affects_other_indexes.py`.

**Cost.** Such an `_msearch` now has status 200 and a 503 in each affected item, also if all items are affected. It still takes the 3 s of retries.
