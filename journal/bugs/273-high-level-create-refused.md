# 273. The high-level client could neither create a document nor update one conditionally

**Found by** an independent model tester of clients.

**How it showed.** `opType(CREATE)`, `UpdateRequest.setIfSeqNo` and `exists` with `storedFields("_none_")` got 400.

**Cause.** The client sends version -4 with a create, and an update's condition in its body. Home knew neither.

**Fix.** The gateway drops that version from a create. Home applies the body's condition; one that differs from the URL's or the action line's gets 400. A lookup with `_source=false` accepts `stored_fields=_none_`.

**Tests.** `WriteRulesTest.appliesTheConditionInAnUpdateBody`, `WriteItemBuilderTest`; the script `clients_high_level_create_refused`.

**Cost.** None is known. A leader of 0.2.0 still answers such an update with 400.

**Tried in vain.** Accepting -4 at home: it became the document's version, which the record codec refuses.

**Not examined.** With opensearch-java, `requestsPerSecond(-1f)` and a `putMapping` that repeats a field with an explicit default each got 400 once.
