# 234. A write failed at a change of leader if the next leader had restarted

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** A gateway was paused with an unanswered write, and the log nodes were restarted one at a time. The resent write got 503.

**Cause.** Receipts were only in memory. A restart or a checkpoint restored only those of the entries after the store's position.

**Fix.** The store keeps a copy of the receipts, one row per entry, in the write batch of its documents. It deletes a row when memory evicts it. The position from which
they are complete is a component of the key `progress`. Release 0.2.0 drops that component at its first write, so rows that have passed through such a node never count.
With a key of its own, that position would have outlived the gap, and a resent write would have been executed twice.

**Tests.** `HomeRoleTest.answersAResentWriteWithItsOriginalResultAfterEveryNodeHasRestarted`, `DocumentStoreTest`, `CommittedReceiptsTest`; the script
`logfaults_restarted_leader_lacks_receipt`, also with `--wipe`.

**Cost.** One row and one deletion for each entry with writes, and up to 32 MiB of live rows in the store and in a backup, which a start reads. Not measured.
The first start after an upgrade still has no receipts.

**The first script could pass without a resend:** it cut the link while the answer was on its way, and the cut could come too late. The leader now never answers.
