# 762. Hibernate Search did not boot

**Found by** an independent model tester, with the real library.

**Cause.** It asks for `GET /item-write,item-read?ignore_unavailable=true`, and creates its read alias with `is_write_index: false`. Both got 400. Its mass indexer also calls `_forcemerge` and `_flush`, which did not exist.

**Fix.** See [the decisions](../connectors.md#hibernate-search).

**Test.** `IndexExpressionTest`, `IndexConditionTest.refusesWritesThroughAnAliasOnlyWhileItsWriteFlagIsFalse`, and `ClientExamplesIT` with the profile `connectors`.
