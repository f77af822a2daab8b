# 207. The migration's copies go wrong in an index that has documents

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The way back exited with 0, and OpenSearch still had the listings that were deleted in Tidemark. A repeated copy failed for ever on an id that
OpenSearch had relisted with a lower version. Creating the index got 400 if `listings` was an alias.

**Cause.** elasticdump only adds documents, and since the fix of 147 only those with the same or a higher version. The definition kept the alias.

**Fix.** Every copy goes into a new index. The way back creates its own, and so refuses an existing one. Both definitions omit that alias.

**Test.** `clients_migration_copy_into_used_index.py`.

**Cost.** The way back needs the old index in OpenSearch deleted first.

**Not ours to fix.** elasticdump drops `__proto__` keys, and takes `constructor` for a field of big integers. The guide names both.
