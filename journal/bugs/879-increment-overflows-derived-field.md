# 879. An increment overflowed a nested field, a multi-field or a copy target

**Found by** an independent model tester of writes, on real processes.

**How it showed.** `++` at the type's maximum got 200 under `ignore_malformed`, and the document left every range query on that field. So did `lat++` at 90.

**Cause.** The check of the result looked up one field, outside `nested` objects.

**Fix.** `IncrementCheck` finds that field in `nested` objects too, and checks the range of a point's coordinate. For all other receivers it restates no rule: it passes the old and the new number to the source parser, and refuses the increment
if a field with `ignore_malformed` indexes only the old one. That covers templates, and spares a multi-field that ignores both.

**Cost.** Two parses of a source with one field, unless the path is an attribute or unindexed, or no field has `ignore_malformed`.

**Tests.** `ScriptedUpdateTest.namesTheCauseOfAFailureAndChangesNothing`, `UpdateShortcutTest`.
