# 920. A write that waited for a leader executed after its key's revocation

**Found by** an independent model tester of access control.

**How it showed.** A delete, a bulk and a `DELETE /index` waited at a gateway during an election. They executed over 10 s after that gateway had begun to refuse their keys.

**Cause.** The key was checked when the handler started. Both senders and the search for a leader then retried until `timeout`.

**Fix.** `RoutingHomeClient` checks the key before each transmission of a write, a page of a write by query, or an administrative call. The request gets 401, or 503 if an earlier transmission is unconfirmed. Single writes share a request only with those of the same key.

**Considered in vain.** A check in the senders alone misses the wait inside one call, where these requests were. Splitting a shared request after a revocation is impossible once it is unconfirmed.

**Tests.** `RoutingHomeClientTest.sendsNothingAfterARevocationDuringAnElection`, `CatalogChangeResendTest.sendsNoChangeAfterItsKeyIsRevoked`, `WriteForwarderTest.sendsNeitherARevokedNorAnExpiredWriteWithOthers`.

**Cost.** One more key lookup for each transmission, and less coalescing with many keys. Not measured.

## A write that has reached home

Home knows no keys, so a leader that was paused or missed the cancellation could still save the write within its `timeout`.

**Fix.** The leader executes a write only under a [lease](1010-abandoned-bulk-revives-deleted.md#a-gateway-that-cannot-cancel), which the gateway renews after checking the key. An administrative change has a lease too: the leader returns it unexecuted
after that, and the gateway checks the key before it repeats the change. So a request takes its position at most about 1 s and one message's delay after a check of its key. No design in which gateways hold the keys avoids that delay.

**Cost.** A change whose validation or transmission takes over 1 s is sent twice.

**Tests.** `BulkRefusalOrderTest.savesNoWaitingItemOfARevokedKeyAtAnUnreachableLeader`, `WriteLeaseTest.savesNoWriteWhoseKeyWasRevokedWhileTheLeaderWasPaused`, `CatalogChangeResendTest.checksTheKeyOfAChangeAgainAfterItsLease`.
