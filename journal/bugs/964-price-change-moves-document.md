# 964. After the upgrade, a first price change can move a document in `_doc` order

**Found by** an independent model tester, on real processes.

**How it showed.** After the upgrade, a first price change can move a document in `_doc` order.

**Cause,** by reading. `MetadataRow.toState` gives a delta row no attributes, so the update becomes a put.

**Open.** No fix has been tried yet.

**Test.** `upgrade_price_change_moves_document`, which is expected to fail.
