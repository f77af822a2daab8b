# 1524. A failure in the handler of a response left its request without an answer

**Found by** an independent model reviewer of the design, by reading. No input is known that triggers it.

**How it showed.** In tests, a read whose operation threw an `Error`, and a write whose response could not be handled, never completed.

**Cause.** `RegionRead.awaitFuture` caught only exceptions, and `WriteSender` caught nothing, in callbacks whose futures nobody reads.

**Fix.** Both fail the request.

**Cost.** None.

**Tests.** `RegionReadTest.endsAReadWhoseOperationThrowsAnError` and `HomeSenderTest.failsAWriteWhoseResponseCannotBeHandled`.
