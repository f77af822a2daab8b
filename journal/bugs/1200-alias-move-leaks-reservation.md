# 1200. An alias move leaked a document's reservation, and writes stopped

**Found by** an independent model tester of the core, on real processes. The fix of [1000](1000-counter-starves-deferred-update.md) had caused it, and no release had it.

**How it showed.** An alias moved during deferred updates of one id. Every later write to that id in the former index got 503, and their retries filled the pool of pending writes for all indexes.

**Cause.** Each attempt resolves the alias again. The request then reserved the other index's document, which overwrote its first reservation and left that key without an owner.

**Fix.** An attempt that resolves to another document, or to none, first releases the request's reservation. It costs nothing.

**Test.** `ExpensiveWriteTest.releasesTheDocumentOfADeferredUpdateWhoseAliasMoves`.
