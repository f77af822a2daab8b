# 681. A re-seed's deletion moved the point past a cutover to a lost shard

**Found by** simulation seed 535, as a violation of I8. The index would have answered 503; no wrong answer was seen.

**Cause.** A deleted index justifies passing such a cutover only at the deletion's own tick. The selector took the first tick that it knew. Here a restore had lost one index, the relays had skipped a gap,
and a dead node kept the other index from being built, so the first known tick was a later one.

**Fix.** Past a re-seed, a deletion passes such a cutover only at the tick that follows a catalog. The region otherwise waits, as it does with one index.

**Test.** Seed 535. The Spin models were not changed, and no second reader has checked this.

**Remaining.** By reading, a gap without a re-seed, or a gap that ends just after a later catalog, can still do the same.
