# 877. The merge took the paths in a `nested` object for unmapped

**Found by** an independent model tester of writes, on real processes.

**How it showed.** In a `nested` field with one object, a complete point in another notation got 400, or erased the point under `ignore_malformed`. `{"offer":{"sale":null}}` kept the mapped `"sale.state"`, which still matched.

**Cause.** `MappedPath` called `Schema.findMapping`, which serves searches and omits those paths. It was written before `nested` was indexed.

**Fix.** `SourceMappings.findMapping` returns the mapping that reads a path of a source, wherever it is. The check of an increment uses it too ([879](879-increment-overflows-derived-field.md)).

**Cost.** One more lookup for an unmapped path, in an index with a `nested` field.

**Tests.** `PartialUpdateTest.appliesTheMappingInANestedObject`, `UpdateShortcutTest`.
