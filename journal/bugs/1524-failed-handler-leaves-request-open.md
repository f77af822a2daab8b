# 1524. A failure in the handler of a response left its request without an answer

**Found by** an independent model reviewer of the design, by reading. No input is known that triggers it.

**How it showed.** In a test, a write whose response could not be handled never completed.

**Cause.** `WriteSender` caught nothing, and `RegionRead.awaitFuture` no `Error`, in callbacks whose futures nobody reads.

**Fix.** Both fail the request.

**Wrong guess.** I expected an `Error` of a read's operation to leave the read open. That test passed without the fix, and was removed: only an `Error` in `RegionRead` itself could do so.

**Cost.** None.

**Test.** `HomeSenderTest.failsAWriteWhoseResponseCannotBeHandled`.
