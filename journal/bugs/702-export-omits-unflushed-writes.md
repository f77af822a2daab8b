# 702. The export of a crashed log node omitted its unflushed writes

**Found by** reading, with [701](701-crashed-log-node-ignores-fence.md). No release had it.

**How it would show.** A home saves writes that no region receives, loses power, and is restored elsewhere. `export --data-dir` on its log nodes then lacks those writes, or says that home has every record.
The manual's next step deletes the only copy.

**Cause.** The export read only the store. After a crash the store ends at its last flush, and a node replays its Raft log only under a leader, which a fenced group never has. The one earlier run had fenced running nodes, which flush.

**Fix.** The export links the store's files into `log/export`, and applies the rest of the Raft log to that copy. A stopped node does not know its commit index, so the export can include writes whose outcome the client never learned.

**Rejected.** Applying the log when the node is fenced: its channel would serve uncommitted records to the region.

**Tests.** `HomeRoleTest.exportsTheWritesThatOnlyTheLogOfACrashedNodeHolds`; `operator_restore_in_another_region --crash` passed once on real processes. Without the fixes it stops at 701, before the export.
