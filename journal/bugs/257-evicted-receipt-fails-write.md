# 257. A write fails at a change of leader once later writes have displaced its receipt

**Found by** the model that fixed bug 234, by reading.

**How it showed.** A gateway was paused with an unanswered write, the leader was killed, and 40,000 items of another gateway got conflicts. The resent write got 503, which correctly says that its outcome is
unknown.

**Cause.** A log node keeps at most 32 MiB of receipts, and evicted the oldest, whoever had sent them.

**Fix, in part.** A quarter of that memory now holds the older receipts by sender, and evicts from the sender that has the most (`SenderReceipts`). A paused gateway adds none, so its last ones stay. The highest evicted
request number of each sender proves that a later request was never executed. Changes of the catalog use the same lookup.

**Tests.** `CommittedReceiptsTest`; the script `logfaults_restarted_leader_lacks_receipt --evicted`.

**Cost.** The store keeps 24 MiB of receipts through a restart, no longer 32. The CPU time of the second map was not measured.

**What remains.** The store lacks that quarter. So the write still gets 503 if the leader has also restarted since the displacement; the script with `--evicted --restarted` is expected to fail. So it does if the gateway's own later
requests exceed its share.

**Rejected.** Keeping the rows in the store for longer. They are ordered by position, so each resent request would scan them, and a row for each request adds a write to the store for each single write.
Storing the older part as it is would change the rule that makes the rows count as complete, where a mistake executes a write twice.
