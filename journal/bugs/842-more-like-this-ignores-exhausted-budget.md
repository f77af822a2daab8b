# 842. `more_like_this` found nothing for a document with millions of values

**Found by** [an independent model tester](../last-features-test.md), on real processes. No release had it.

**How it showed.** `like: {"doc": ...}` with one word and ten numbers found a hit. With 2,000,000 numbers, it got 200 and no hit.

**Cause.** The parser used a method for hits, which returns no values after any error of a source. That also hid the exhaustion of the query's steps. By reading, up to three million values could be on the heap before then.

**Fix.** `Schema.listQueryValues` charges the query's budget during and after a failed parse, so the search gets 400. A value costs 64 steps more, which admits about 340,000 in one search.

**Test.** `MoreLikeThisTest.refusesADocumentWhoseParsingExhaustsTheSteps`.
