# 2. A delayed catalog change runs after later ones

**Found by:** independent model testers of partitions and of earlier leads.

**How it showed:** A `DELETE /index` got 503 during a cut of 2.5 s. The client repeated it, created the index again and saved
100 documents. The first transmission then arrived, and deleted them. Late settings revived deleted ids, and a late cutover
released the next rebuild, although every request had got 200.

**Cause:** Only writes had a request id and a deadline. The gateway resent an "idempotent" change, or answered 503, while the
first transmission still waited in a socket or in a paused relay.

**Fix:** `CatalogChangeSender` first fetches a timestamp from the leader, and sends the change with it, a request id and a
deadline. `CatalogChangeSequencer` executes a change only in that epoch, and only if none with a later timestamp has been
executed, even one that was refused or changed nothing. A request that follows a response always has the later timestamp, so
no client identity is needed. A fenced sender that is still alive repeats the change under a reserved timestamp, for which
later changes wait up to 1 s.

The catalog's Raft entry holds a receipt, so any leader answers a repetition with the original catalog. A change gets 409 if
its index or rebuild was created after it reached the gateway, and is no longer sent once its client has disconnected. `PUT _mapping` at first noted that
time only after it had read the catalog; a tester of this fix showed that with `rebuild_put_mapping_gaps`.

**Tests:** `CatalogChangeResendTest`; the scripts `partition_late_index_delete_loses_writes` and
`partition_late_catalog_change`. Their faults now mostly delay the request for the timestamp, so only the unit test delays the
change itself.

**Cost:** One more round trip to home for each change; not measured. One new request, and one new component of
`WriteResponse` that announces it. A change that passes a node of 0.2.0 is unordered, as before. The time of arrival is known
only to half a second, and not at all while a gateway is paused. A change may get a needless 409 if its response was slower
than that and its index is as young.

**Rejected or tried in vain:** A deadline alone: the short cuts end well within it. A compare-and-set on the catalog's
position: shard moves would fail it, and a later change without effect would not fence. Fencing without reservations: a near
gateway that changes something every 250 ms would starve a distant one. A new request for the timestamp: a leader of 0.2.0
rejects it exactly as an overloaded node does, so the gateway could not fall back.
