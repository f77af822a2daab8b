# 917. `--from-start` could not print large documents

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** With 1,200 documents of 60 kB, the command printed nothing and failed with the 400 of `search.max_fetch_bytes`.

**Cause.** A scroll has one page size, which was always 1,000.

**Fix.** The listing of [bug 909](909-listing-restart-misses-deletes.md) divides its page size by four after a 400 or 413, and doubles it after a page below 4 MiB. The migration guide says when to lower elasticdump's `--limit`.

**Cost.** One refused search whenever the size is too large.

**Test.** `ChangeFeedIT.listsDocumentsThatExceedTheLimitOfOneSearch`.
