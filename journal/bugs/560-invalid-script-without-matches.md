# 560. `_update_by_query` accepted an invalid script if nothing matched

**How it showed.** `{"query": {"match_none": {}}, "script": "ctx.op = 1"}` got 200. A user who tried a script on a query without matches took it for supported. No release had it.

**Cause.** Only home parses scripts, and a request without matches sent it no operation.

**Fix.** Such a request sends one update with `if_seq_no` 0, which no document has. Home parses its script first, and saves nothing. The request fails with any error other than the conflict or the missing document.

**Rejected.** Parsing on the gateway. It would move the parser and its JSON reader out of `home`, and accept scripts that a leader of 0.3.0 refuses.

**Test.** `ApiContractIT.validatesTheScriptOfAnUpdateByQueryWithoutMatches`.

**Cost.** One more round trip to home for a request without matches, at that request's write priority.
