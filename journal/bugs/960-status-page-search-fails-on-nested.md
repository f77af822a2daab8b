# 960. The status page's search fails on an index with a nested field

**Found by** an independent model tester, on real processes.

**How it showed.** The status page's search fails on an index with a nested field.

**Cause.** `listSearchableFields` in `ui.js` descends into `nested`.

**Fix.** The search box omits nested fields. A search body in JSON still reaches them.

**Test.** The index of `MonitoringIT`, which a browser searches, has a nested field.
