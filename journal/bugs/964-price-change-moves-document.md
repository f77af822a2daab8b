# 964. After the upgrade, a first price change could move a document in `_doc` order

**Found by** an independent model tester, on real processes.

**How it showed.** A document whose last write under 0.3.0 was a small update got a new `_doc` value at its first price change.

**Cause.** The store keeps such a document as a delta on an earlier source. A patch would overwrite the delta's row, so `MetadataRow.toState` gave it no attributes, and the update became a put.

**Fix.** The leader treats it as an attribute update, and marks it among the deltas of its Raft entry. For a marked update alone, each store reads the row, and writes the whole source under the delta's position, in the same batch as the patch.
If the delta is in the same group of entries, its record has that source. This needs cluster version 0.5: a log node of 0.4.0 would ignore the mark, and lose the source. Until then the update remains a put.

**Rejected.**
- A lookup for every attribute update of an old document. That adds a random read per price change to the one writer thread of every upgraded cluster.
- A conversion when the store opens. A delta that the Raft log replays afterwards would then lack its base.

**Cost.** Two reads and one source on the store's writer, once per such document. The entry's encoding is unchanged.

**Tests.** `AttributeUpdateTest.updatesAnAttributeOfADocumentThatIsStoredAsADelta`, and the script `upgrade_price_change_moves_document`.
