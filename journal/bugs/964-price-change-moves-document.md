# 964. After the upgrade, a first price change can move a document in `_doc` order

**Found by** an independent model tester, on real processes.

**How it showed.** After the upgrade, a first price change can move a document in `_doc` order.

**Cause,** by reading. `MetadataRow.toState` gives a delta row no attributes, so the update becomes a put.

**Open.** No fix has been built. A patch row would overwrite the delta, so each log node must first store the whole source under the delta's position. These designs were read against the code:

- The store's writer looks up the previous row of each attribute update of a document from before version 0.5. That adds a random read per price change to the one writer thread of every upgraded cluster, also of one that has no delta.
- A conversion when the store opens. A delta that the Raft log replays afterwards, or that a leader of 0.3.0 sends, would then lack its base.
- The leader marks such an update in its entry's `deltasBySeqNo`, and only then does the writer look up the row. That costs nothing elsewhere, and is the one to try. It needs the mark in `DocumentState`, `Resolution` and the sequencer.

**Test.** `upgrade_price_change_moves_document`, which is expected to fail.
