# 198. The error for a field pattern reveals the keys of a hidden object

**Found by:** an independent model tester of the fix of bug 161.

**How it showed:** `offers` was in `_source.excludes`, and had phone numbers as keys. `exists` on `offers.4*` gave a read key a 400 that quoted one.

**Cause:** That fix named the unmapped field. The fixer had considered this, and had wrongly taken field names for part of the schema.

**Fix:** If the mapping has a `_source` filter, the check uses only the pattern's mapped object, and the error names only that. Omitting the name
alone would have left the status, by which a client could guess a key one character at a time.

**Tests:** `UnmappedFieldCheckTest.revealsNoKeyOfAHiddenObject`; the script `security_pattern_error_quotes_hidden_keys`.

**Cost:** In such an index, any unmapped field at the root makes `title*` fail.
