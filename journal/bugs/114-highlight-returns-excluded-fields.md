# 114. `highlight` returns the fields that the mapping excludes

**Found by:** an independent model tester of the clients. The fix of bug 19 found it at the same time.

**How it showed:** `no_match_size` gave a `read` key the whole text of each indexed excluded field.

**Cause:** Highlights were built from the whole stored source.

**Fix:** They use the source as the mapping filters it.

**Tests:** `ReadRoutesTest.highlightsNoExcludedField`; the script `security_highlight_returns_excluded_fields`.

**Cost:** See bug 19.
