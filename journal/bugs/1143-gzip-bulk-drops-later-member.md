# 1143. A gzipped bulk whose later member has a damaged header gets 200 without its later items

**Found by** an independent model tester, on real processes.

**How it showed.** A gzipped bulk whose later member has a damaged header gets 200 without its later items.

**Cause,** by reading. `BodyBuffer` uses `GZIPInputStream`, as `load` did before the fix of 1015.

**Open.** No fix has been tried yet.

**Test.** `writes_gzip_bulk_drops_later_member`, which is expected to fail.
