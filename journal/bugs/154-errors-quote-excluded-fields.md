# 154. Errors quote the value of an excluded field

**Found by:** an independent model tester of clients.

**How it showed:** A rebuild mapped a field in `_source.excludes` as `long`, and failed. `GET _rebuild` gave a `read` key the
parser's message, with the stored phone number. While such a rebuild ran, a `write` key got the same from an update of another field.

**Cause:** The parser's errors were written for a client that had sent the source. Two paths parse a stored one.

**Fix:** If any generation of the index has a `_source` filter, both paths keep only the document's id and the mapped field
(`SourceErrorRedaction`). An update keeps the whole message if its patch alone gives the same one. The rebuild's error is redacted
when it is read, which also covers one that a release has stored. The dry run, which needs `admin`, still has the details.

**Rejected:** omitting the value in the parser. It knows one generation, and a rebuild whose mappings forget the filter would still leak.

**Tests:** `RebuildTest.quotesNoStoredValueOfAnIndexThatHidesFields`; the script `security_rebuild_error_quotes_excluded_field`.

**Cost:** On such an index, the errors also omit the values of fields that are not hidden.
