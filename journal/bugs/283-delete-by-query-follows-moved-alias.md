# 283. `_delete_by_query` through a moved alias empties the wrong index

**Found by:** an independent model tester, as a gap in the fix of [259](259-delete-by-query-precedes-cutover-record.md).

**How it showed:** An alias moved from `published` to `drafts` while a region was catching up. A write through the alias there went to `drafts`. The next
request, a delete by query through the same alias, deleted all 100 documents of `published`.

**Cause:** The gateway resolved the alias at the region's read point, and deleted by the hits' `_index`.

**Fix:** Home checks the [index condition](../index-condition.md) of each delete.

**Tests:** `DeleteByQueryConditionTest`, `IndexConditionTest`.

**Cost:** Such a request gets 412 until the move has reached the region. A move during the request stops it.
