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
A region that was removed before a backup and added again after it cannot report to the restored home until it is added again.

**Tests.** `TransportTlsTest.refusesARemovedNodeOnOpenConnectionsUntilItIsAddedAgain`, `RaftTlsTest`, `MembershipTest`, and the script `security_removed_node_keeps_access`.

**Two remainders,** found by an independent model's reading of the fix.

- No node has recorded a removal from before cluster version 0.5, so only the operator can supply the name. `cluster revoke NAME` does, and is an upgrade step. `cluster remove` still refuses an unknown name, because a mistyped one would otherwise look like a removal.
- A restore forgot later removals. `recover` and `load` now merge the lost history's removed names into the catalog, before the re-seed, so the regions never accept them again. A name that the backup has as a member stays one, without access, and counts as down until `cluster remove` or `cluster add`.

**Rejected.** Removing such a member in the merge: its replicas and its vote must move first, which needs reports that a held home lacks.

**Tests.** `MembershipTest.revokesANodeThatWasRemovedBeforeTheUpgrade`, `CatalogRecoveryTest.repeatsTheRemovalOfANode` and `revokesALogNodeOnlyIfAMajorityWorksWithoutIt`; `security_restore_returns_access_to_removed_node` on real processes.

**Still open.** Two kinds of member regain access: the log nodes without which the restored group has no majority, and the removed voting relays of a region that has since lost two of its three, or was removed. The manual has the operator start such nodes under their old names,
and they then have the same certificate as the removed ones. Refusing them could leave home without a majority, and so without a way to undo the refusal. `recover` names them and exits with 1, and they have access until they are removed again.
Home's log nodes also accept every such name between the restore and a region's first report. `CatalogRecoveryTest.repeatsTheRemovalOfTwoVotingRelays` is the expected failure. Left to try: let `recover` repeat the replacements of voting relays and the removal of a region, so that the old names are not needed.

`repeatsTheRemovalOfALogNodeThatTheMajorityNeeds` is the expected failure for the log nodes, and `RestoredRevocationTest.repeatsTheRevocationsOfARecoveredCatalog` tests the merge through the leader. A restore without its exports is [1591](1591-skipped-exports-forget-revocations.md).

**Second reading** of the argument that no fix is possible, by an independent model. Refuted, except for a restore that reaches no survivor. It named three steps:

- Narrow the exemption, which covered every node of a region with two removed voting relays. It now covers only those relays (`CatalogRecoveryTest.revokesTheOtherNodesOfARegionWithTwoRemovedVotingRelays`). All of them stay exempt, because the operator may start any two.
  A relay that is already revoked counts towards the two, so reports with different names cannot take a region's quorum (`revokesNoSecondVotingRelayOfARegion`).
- Apply a region's removed names at its first report of a mismatch. The leader now does, as [1591](1591-skipped-exports-forget-revocations.md) describes (`RestoredRevocationTest.repeatsTheRevocationsAtTheFirstReportExceptThoseOfLogNodes`).
- Accept only the certificate that the restored node uses for a removed name; `init --renew` issues another. This was not built, and is left to try. `restore` cannot record the fingerprints: it runs on each log node alone, must write the same state on all, and never
  runs on a relay. Each node would have to announce its own to the leader, which cannot tell it from the removed node's announcement, so the operator must supply them. The transport and Raft would have to check them, and a renewal to replace them.

The reader also found that `recover` prints one list for revoked and unrevoked members, and omits a node that was drained in the backup. The manual no longer says that it names those with access.

**A later reading,** by an independent model tester, upheld the argument only where the removed names are needed for a majority. It named three steps:

| step | result |
| --- | --- |
| Revoke a working log node if the others form a majority | Built in 0.6.0. It covers the likeliest case, one replaced log node. A leader may revoke itself; the others then elect another, as after its failure. |
| Exempt only one of two removed voting relays if the third is alive | Not built. One certificate with full access is as bad as two, and the region would lose its last tolerance of a fault. |
| Revoke a removed region's voting relays when the hold ends | Not built. Only `recover`'s earlier request has the catalog that tells a removed region from one whose relays were all replaced, and until the hold ends home needs that region's report. The hold would have to store the region, in a new format. It is left to try. |

`CatalogRecoveryTest.revokesWorkingLogNodesOnlyIfTheOthersAreAMajority` fails without the first step. On real processes with TLS, the removed node led the restored home. It lost its leadership at `recover`, and then got 503 for a read and a write, until `cluster add`.
The first such run found [1960](1960-revoked-relay-stalls-backfill.md). The cost: until the operator replaces or adds that node, home tolerates one fault less.
