# 1360. A distant bulk waited one round trip for each recently deleted id

**Found by** an independent model tester of the fix of [1010](1010-abandoned-bulk-revives-deleted.md), on real processes. That fix had caused it, and no release had it.

**How it showed.** While a client at home kept deleting its ids, a bulk of 1,000 items from 250 ms away took 10.3 s, and about 810 items got 429.

**Cause.** Each item needed a lease from after its own delete. Every renewal is a round trip old, so a later item had a newer delete.

**Fix.** A request waits only for the first delete that has overtaken it. Its later items need a lease that has not ended, as after any other write.

**Rejected.** Answering such an item as if it had preceded the delete. It would have no `_seq_no`, and would not be in the change feed.

**Cost.** Such a request could recreate a document for about 100 ms after it was abandoned. A [reservation](1010-abandoned-bulk-revives-deleted.md#a-request-that-is-overtaken-twice) has since replaced this rule.

**Test.** `WriteLeaseTest.waitsOnceForTheDeletesThatOvertakeABulk`.
