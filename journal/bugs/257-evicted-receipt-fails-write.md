# 257. A write fails at a change of leader once later writes have displaced its receipt

**Found by** the model that fixed bug 234, by reading.

**How it showed.** A gateway was paused with an unanswered write, the leader was killed, and 40,000 items of another gateway got conflicts. The resent write got 503, which correctly says that its outcome is
unknown.

**Cause.** A log node keeps at most 32 MiB of receipts, and evicted the oldest, whoever had sent them.

**Fix.** A quarter of that memory now holds the older receipts by sender, and evicts from the sender that has the most (`SenderReceipts`). A paused gateway adds none, so its last ones stay. The highest evicted
request number of each sender proves that a later request was never executed. Changes of the catalog use the same lookup.

At first the store lacked that quarter, so the write still failed if the leader had restarted too. The store now deletes rows of receipts only in the write batch that replaces them with a snapshot of
`SenderReceipts`. A start loads the snapshot and replays the later rows. The snapshot is the row at the position after which the rows are complete ([234](234-restarted-leader-lacks-receipt.md)), so it counts only for that position.
Release 0.3.0 reads only the rows after it, and deletes it; without a snapshot, every earlier request is unknown, as before.

**Tests.** `CommittedReceiptsTest` compares a node that restarts at random with one that never does, and checks one that changes its heap or loses its snapshot. The script `logfaults_restarted_leader_lacks_receipt --evicted`, also with `--restarted`.

**Cost.** The store has up to 48 MiB of rows and 8 MiB of snapshot. The thread that applies entries encodes a snapshot after each 24 MiB of displaced receipts, by calculation about every 30 s at 30,000 writes/s.
In isolation, on a busy machine, nine snapshots of 2.5 MB took 6 to 35 ms, 20 in the median. Not measured: the effect on a cluster's latency, and the CPU time of the second map.

**The limit.** Memory is bounded, so a write still gets 503 if its own gateway's displaced receipts exceed that gateway's share before the write is sent again.

**Rejected.** Looking up resent requests in the rows: they are ordered by position, so each request would scan them. A row for each request adds a write to the store for each single write.
A snapshot after each 8 MiB took the same 20 ms three times as often.

**A fix to try.** A gateway knows which of its requests are unanswered, and its [lease renewals](1010-abandoned-bulk-revives-deleted.md#a-gateway-that-cannot-cancel) name them. If the leader put those numbers into the Raft entries,
every log node could evict the answered requests first. That needs new formats of the entry and of the snapshot, and has not been built.

**Expected failure.** `CommittedReceiptsTest.retainsTheReceiptOfAnUnansweredRequestWhileItsSenderWrites` shows the limit.
