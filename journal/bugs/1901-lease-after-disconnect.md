# 1901. A write that was abandoned before its transmission replaced a later one

**Found by** an [independent model tester](../lease-test.md) of the leases. The rule dates from 0.5.0.

**How it showed.** A client sent a bulk of 1,900 index operations, closed its connection, and then put the first id through the same gateway. The bulk replaced that confirmed write in 25 of 30 trials, without any fault.

**Cause.** A request gets its number and its lease when the gateway forwards it. While a worker parsed the bulk, the later write got the lower number, which exempted it from the rule of [1010](1010-abandoned-bulk-revives-deleted.md), and the bulk's new lease could already cover its position.
A closed connection stopped a request only after 250 ms. The model assumed that a gateway sends nothing after the close.

**Fix.** If a client has disconnected at a transmission, the lease has the position and time from before the request's arrival, and has already ended. Such a request changes only documents without a later write, and no request of its gateway counts as earlier.
`write_resend.pml` now transmits after the close, and finds the bug with `LEASE_AFTER_CLOSE`.

**Rejected.** Dropping every request of a closed connection is simpler. It would silently stop the writes of clients that never wait for a response.

**Cost.** Such a client can lose a write to a document that changed shortly before. Its outcome was always unknown. A leader of 0.5.0 still exempts a later no-op of the same gateway.

**Tests.** `WriteLeaseTest.replacesNoWriteThatItsGatewaySavedAfterTheDisconnect`, and `savesTheWriteOfAClientThatDisconnectsAtOnceIfItsDocumentIsUnchanged`.
