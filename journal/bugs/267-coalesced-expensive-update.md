# 267. Single writes wait for another client's small update of an expensive document

**Found by:** a model that reproduced a lead of the list on real processes, as a gap in the fix of [219](219-single-write-behind-expensive-document.md).

**How it showed:** While a document with 42,000 malformed dates got a new price, empty documents for another index waited for its analysis.

**Cause:** A gateway coalesces single writes by the size of their bodies, which says nothing about the stored document. Home defers and answers a request as a whole.

**Fix:** A coalesced request says so (`WriteRequest.coalesced`). The leader does not defer it for a check or for the analysis window, but gives that operation an unsaved result.
The gateway repeats the operation alone, with the rest of its timeout.

**Tests:** `ExpensiveWriteTest.returnsTheExpensiveWritesOfACoalescedRequestUnsaved`, `WriteForwarderTest.repeatsAnExpensiveWriteAlone`; the script `stress_request_delays_single_writes update`.

**Cost:** One more round trip for such an operation, and one new component of a message. A leader of 0.2.0 ignores it, and defers the whole request as before.

**Rejected:** Coalescing no updates. Price changes are a large part of the load, and a small new document can be expensive too.

**A related lead,** settled by reading only: a bulk of 300 updates of one expensive document got 429 for 281. Each update yields another source, which home and every replica analyze, so
the later ones exceed `write.queue_timeout`, as documented.
