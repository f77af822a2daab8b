# 1552. The removal of white space turned a `write` key's price change into a put

**Found by** an independent model tester of the fix of [1290](1290-limits-reveal-size-of-hidden-values.md), which caused it, on real processes.

**How it showed.** In an index that hides fields, `{"doc": {"price": 1, "tags": ["a", "b"]}}` with unchanged tags indexed the document again, and moved it among ties.

**Cause.** The update lost its white space, and the merge stored `["a","b"]` in place of the equal stored bytes.

**Fix.** The merge keeps a stored array or object if the new value is that one without its white space.

**Tests.** `ScriptedUpdateTest.keepsTheStoredWhitespaceOfAnUnchangedValue`, and the script `security_update_reveals_hidden_structure --whitespace`.
