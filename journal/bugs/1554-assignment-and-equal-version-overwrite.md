# 1554. An assignment erased a value, and an equal external version overwrote a confirmed write

**Found by** an independent model reader of the fixes of 880 and 285, which caused it. Each was seen once on real processes.

**How it showed.** On `{"a":null,"a.b":[{"c":1,"d":1}]}`, `ctx._source.a.b.c = 2` got 200 and removed `d`. And on a document that 0.3.0 had indexed at the external version 10, another source at version 10 got 200 instead of 409.

**Cause.** The assignment looked for another spelling only of a missing parent, not of a cleared one. The second was intended: 0.3.0 stored version 9 and one update as version 10 too. But two writers that use the version as a lock then both win, and the rule also covered the first documents of 0.4.0.

**Fix.** A cleared parent is judged as a missing one. The equal index operation gets 409 again: where a new write and a conflict cannot be told apart, a refusal loses no confirmed write. That case returns to [285](285-update-consumes-external-version.md).

**Tests.** The row with `'a':null` among the failures of `ScriptedUpdateTest`, and `WriteRulesTest.acceptsOnlyADeleteAtTheNextExternalVersionAfterOneUpdateOfAnEarlierRelease`.
