# 1461. `load` dropped an equal increment without naming it

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** Each home created a counter through an upsert. Or each incremented one, and then got the same versioned update of another field. `load` exited with 0, and the counter lacked one increment.

**Cause.** Equal sources without a base skipped the check of equal numbers. An equal external version waived it for every field.

**Fix.** The check applies with and without a base. It is waived only for a field that no unversioned write has changed in home's log.

**Test.** `DocumentHistoryTest.namesACounterThatBothHomesHaveCreated` and `namesOnlyTheEqualNumbersThatNoCommonVersionedWriteHasSet`.

**Cost.** A document with a number, which a client has created in both homes without a version, is named.
