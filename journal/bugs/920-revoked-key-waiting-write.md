# 920. A write that waited for a leader executed after its key's revocation

**Found by** an independent model tester of access control.

**How it showed.** A delete, a bulk and a `DELETE /index` waited at a gateway during an election. They executed over 10 s after that gateway had begun to refuse their keys.

**Cause.** The key was checked when the handler started. Both senders and the search for a leader then retried until `timeout`.

**Fix.** `RoutingHomeClient` checks the key before each transmission of a write, a page of a write by query, or an administrative call. The request gets 401, or 503 if an earlier transmission is unconfirmed. Single writes share a request only with those of the same key.

**Considered in vain.** A check in the senders alone misses the wait inside one call, where these requests were. Splitting a shared request after a revocation is impossible once it is unconfirmed.

**Tests.** `RoutingHomeClientTest.sendsNothingAfterARevocationDuringAnElection`, `CatalogChangeResendTest.sendsNoChangeAfterItsKeyIsRevoked`, `WriteForwarderTest.sendsNeitherARevokedNorAnExpiredWriteWithOthers`.

**Cost.** One more key lookup for each transmission, and less coalescing with many keys. Not measured.

**Limit.** Home knows no keys, so a write that waits there is cancelled in a [separate message](1010-abandoned-bulk-revives-deleted.md). A leader that this message does not reach, or a paused one, can still save the write within its `timeout`.

**Expected failure.** `BulkRefusalOrderTest.savesNoWaitingItemOfARevokedKeyAtAnUnreachableLeader` shows the limit at an unreachable leader.
