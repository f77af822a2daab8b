# 200. The pages of `_delete_by_query` reserve no gateway memory

**Found by:** the project's list of leads, from reading the code.

**How it showed:** In a test, a gateway whose budget was smaller than one page deleted 5,000 documents. No heap was exhausted on real processes; that was not tried.

**Cause:** A page of 1,000 ids was taken for negligible, whatever the number of concurrent requests.

**Fix:** A request reserves an estimate for one page before its first search: 3 MB by default. A high `limits.max_id_bytes` shortens the pages.

**Tests:** `DeleteByQueryTest.reservesTheMemoryOfAPageBeforeItDeletes`.

**Cost:** A gateway with a heap of 1 GB runs about 75 at once, and answers 429 to more, even if they match little.

**Rejected:** Reserving each page's real size: a refusal could then end a request half-way.
