# 1821. `load` rejected a saved response of `GET _doc`

**Found by** an independent model tester of the fix of [1791](1791-load-drops-fields-that-resemble-metadata.md), which caused it. No release had it.

**How it showed.** Each row was rejected, because "the field [_replication] beside it would be lost".

**Cause.** The list of metadata had the keys of OpenSearch's responses, but not Tidemark's own.

**Fix.** It has `_replication`.

**Test.** `DocumentReaderTest.acceptsTheResponseOfAReadById`.
