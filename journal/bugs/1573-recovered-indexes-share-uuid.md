# 1573. The indexes that one recovery copied had the same uuid, so a purge could remove another index

**Found by** `operator_recovery_campaign.py`, seed 15701, on real processes. [The merge of catalogs](../catalog-recovery.md) caused it, and it is in no release.

**How it showed.** After a recovery, the deletion of an index added no new uuid to `/_deleted_indices`. A purge or a restore of a shared uuid applied to the index that was deleted first. By reading, the later one also expired with the elapsed time of the other.

**Cause.** A uuid is the position of the index's creation or restore, and one record copies several indexes.

**Fix.** While another stored index has the same position, a deleted index is listed as `POSITION-ID`, and only that form selects it. That form stays valid afterwards. The expiry always uses it. Every other uuid is unchanged, so nodes of release 0.4.0 still understand it.

**Test.** `CatalogRecoveryTest.purgesAndRestoresEachOfTwoIndexesThatOneRecoveryHasCopied`.

**Rejected.** A position for each copy: a record has one, and read points and change cursors compare with it.

**The limit.** `_cat/indices` and `_stats` still show the shared uuid for live indexes, where it selects nothing. A gateway of release 0.4.0 lists it for deleted ones too, and its restore or purge gets 404, so use an upgraded gateway.
