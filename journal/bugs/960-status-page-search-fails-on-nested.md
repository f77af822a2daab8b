# 960. The status page's search fails on an index with a nested field

**Found by** an independent model tester, on real processes.

**How it showed.** The status page's search fails on an index with a nested field.

**Cause,** by reading. `listSearchableFields` in `ui.js` descends into `nested`.

**Open.** No fix has been tried yet.

**Test.** `monitoring_status_page_search_fails_on_nested`, which is expected to fail.
