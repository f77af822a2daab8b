# 963. `field_value_factor` of a `nested` path got 500, and read internal fields

**Found by** an independent model tester of shards, on real processes.

**How it showed.** With `missing`, the path of a nested object got 500, and `_seq_no.update` scored by position.

**Cause.** A name that the mapping lacks was passed to Lucene.

**Fix.** It is replaced by the name that aggregations use for an absent field.

**Test.** `NestedScoreTest.factorOfANameWithoutAFieldIsItsMissingValue`.
