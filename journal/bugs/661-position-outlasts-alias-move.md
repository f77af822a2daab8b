# 661. The change feed omitted changes after an alias had moved

**Found by** [an independent test](../daily-work-test.md), on real processes.

**Cause.** A cursor names its index, but `after_seq_no` does not. A consumer read the documents through an alias, the alias moved to another index that already existed then, and the consumer passed its watermark.
It got 200 and the other index's changes, instead of 410. `changes --from-start` sends the same requests.

**Fix.** `ChangeQuery` refuses a positive `after_seq_no` from before the record that gave the index that alias.

**Test.** `ChangeFeedIT.expiresPositionsFromBeforeAnAliasMoved`.
