# 126. Three calls of the Java and Node clients failed

**Found by** an independent model tester of clients.

**How it showed.** `extendedBounds` of `1.7E12` got 400, `deleteAlias` with two names 404, and the second page of a scroll with
`min_watermark` 400.

**Cause.** Only integer notation counted as milliseconds, the route did not split its names, and a scroll took no freshness
parameters.

**Fix.** The first two are accepted. The fix of bug 14 covers the third.

**Tests.** `ApiContractIT.acceptsWhatTheClientsSend`; the script `clients_java_and_node_calls_refused`.

**Cost.** None.
