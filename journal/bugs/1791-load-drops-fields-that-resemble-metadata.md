# 1791. `load` dropped a field beside `_source` whose name resembled metadata

**Found by** reading the fix of [1440](1440-load-drops-fields-beside-source.md), and confirmed on real processes.

**How it showed.** Of `{"id":"f","fields":{"x":1},"_source":{"site":"a"}}`, `load` saved only `{"site":"a"}`, and exited with 0. So it did for `_price`.

**Cause.** That fix took every name with a leading underscore, and `fields`, `sort`, `found` and three more, for parts of a dumped hit.

**Fix.** Only the names that exports and hits have count as metadata. Those without an underscore count only in a row with `_index`, which every hit has.

**Cost.** A dump that has lost `_index` but kept `sort` is rejected, with the name of that key.

**Test.** `DocumentReaderTest.rejectsAFieldBesideItsSourceThatOnlyResemblesMetadata`.
