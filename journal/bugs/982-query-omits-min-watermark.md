# 982. Writes by query returned no `X-Tidemark-Min-Watermark`

**Found by** an independent model tester of writes.

**How it showed.** The response had no position, so no read could demand its writes, and another region still counted the listing.

**Cause.** Only single writes and bulks added the header.

**Fix.** Every response with counts has the position of the last saved write, a 409 too.

**Test.** `DeleteByQueryTest.returnsThePositionOfItsLastWrite`.

**Cost.** None.
