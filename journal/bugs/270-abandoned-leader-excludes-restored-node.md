# 270. The leader of an abandoned history excluded a restored log node

**Found by** a model fixer, from a lead in the list of bugs. The fix of [128](128-new-nodes-found-second-history.md) caused it.

**How it showed.** Two log nodes had been replaced after the backup. Their replacements were paused during the restore, and ran for 10 s afterwards. The third node left the restored group until its next start, and
its log told the operator to move its data away. The loss of one more node then stopped all writes.

**Cause.** A node obeyed every leader of another group that its topology lacked. A restored topology lacks the nodes that were added after the backup.

**Fix.** The leader's request also names the members of its Raft group. A node ignores it if it is among them and its own group comes from a restore, which the ids of the founders show. A restored
group that is merely added to a running cluster still stops.

**Tests.** `LogMembershipTest.excludesARestoredNodeOnlyIfItWasNoMemberOfTheUnknownLeadersGroup`; the script `operator_abandoned_leader_excludes_restored_node`.

**Cost.** One more component in a message. Nothing stops the abandoned majority, so a restore still begins with stopping every log node.
