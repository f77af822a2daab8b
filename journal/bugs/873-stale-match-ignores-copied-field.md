# 873. A delete by query removed a document whose price no longer matched

**Found by** an independent model tester of writes, on real processes.

**How it showed.** A query read `prices`, the `copy_to` target of `price`. One rebuild removed that copy while a region was down, `price` rose as an attribute update, and a second rebuild restored the mappings. The region returned, served its first
generation, and its delete by query removed the document.

**Cause.** A write by query passes after updates of attributes that the query does not read. Home accepted a field that was an attribute in any generation in use, although in the searched one it was copied to the query's field.

**Fix.** The field must be an attribute in the current generation. `IndexCondition` ensures that the searched one has the same definition, and an attribute is copied nowhere.

**Cost.** During a rebuild that first maps a counter, its increments are conflicts until the first cutover, as they are before that rebuild.

**Test.** `UpdateShortcutTest`, by the rule "a write by query passes only if its field is unchanged".
