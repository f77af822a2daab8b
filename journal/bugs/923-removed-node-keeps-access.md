# 923. A removed node's certificate kept full access

**Found by** an independent model tester, on real processes.

**How it showed.** 20 s after `cluster remove`, the removed gateway read a new document and deleted another.

**Cause.** A node accepted any certificate of the cluster's CA, and the topology did not remember removed names.

**Fix.** From cluster version 0.5, the topology lists the removed names, until they are added again. With TLS, a node drops each frame whose authenticated peer or whose source has such a name, and sends it no request or message, also on open connections (`RemovalGate`). Raft refuses its calls too.

Two things still pass. A request for the topology gets its answer, because a replaced home or an old region learns only from that answer that it must not confirm writes. And a request that arrived before the removal gets its reply, so that `cluster remove` works through the gateway that it removes.
A topology that a removed node sends is dropped, since it could undo the removal.

**Rejected.** Refusing every name outside the topology, which needs no list. A node that was down must learn of new members from those members, and a region that the backup does not know must reach a restored home.
Accepting a certificate that was issued after the removal. `init` backdates certificates by a day, and another CA by any time.

**Cost.** A removed gateway answers 503 instead of serving until it is stopped. Its `/_ready` has failed since its drain. If every log node of a backup has been removed since, the regions do not accept a restore onto those names; use new ones.
A region that was removed before a backup and added again after it cannot report to the restored home until it is added again. Names that were removed before version 0.5 are not in the list.

**Tests.** `TransportTlsTest.refusesARemovedNodeOnOpenConnectionsUntilItIsAddedAgain`, `RaftTlsTest`, `MembershipTest`, and the script `security_removed_node_keeps_access`.

**Second reading** of the fix, by an independent model. Open. A node that was removed before cluster version 0.5 keeps full access, which is the original bug, and a restore forgets later removals. Left to try: let `cluster remove` revoke a name that the topology lacks, and let `recover` repeat the removals. `MembershipTest.revokesANodeThatWasRemovedBeforeTheUpgrade` and `CatalogRecoveryTest.repeatsTheRemovalOfANode` are now the expected failures.
