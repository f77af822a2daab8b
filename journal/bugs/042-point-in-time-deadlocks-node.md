# 42. A point in time that expires after a cutover deadlocks the node

**Found by:** an independent model tester of partitions, in a random campaign.

**How it showed:** One node's index loop, gateway loop and a transport thread were blocked, and the region's read point stood
for 315 s.

**Cause:** After a cutover, the old generation's flush is background work. It was suspended under the monitor of its
`IndexWriter` while searches queued. The index loop closed the last reference to a reader, which needs that monitor, and only
that loop ends a suspension. It also held the lock of `PinnedViews`, on which searches then blocked the other threads.

**Fix:** Closing a view never blocks: after the last reference, a task of the shard closes the files, as it already did for
held ticks. That also covers searches, whose threads could have waited for the same monitor. The other yields under a lock
are these:
- `SegmentCache` opened a segment's length file under a lock that searches take. It now holds none. This was found by
  reading, and has no test.
- `LuceneWriter`, `BackfillWriter` and `CommitScrubber` yield under locks of their own, which neither searches nor points in
  time take.

**Tests:** `PinnedViewsTest.expiresTheLastReferenceToAReaderWhileTheWriterIsLocked` forces the wait. The script
`partition_point_in_time_deadlocks_node` passed once, which proves little, because it hit the race in one run of five.

**Cost:** None measured.

## Why the other nodes did not go on

A debugger suspended single threads of each node of a 0.2.0 cluster, which was probed after 9 s.

| suspended | on a follower | on the leader of the log |
| --- | --- | --- |
| The index loop | No effect | No effect |
| That, the gateway loop if any, and the only transport thread for data | Only its own gateway hangs | All writes hang, the watermark stands, and it keeps leading |

Heartbeats and Raft have threads of their own, so such a leader still looks alive. This reproduces the symptom. The record of
the campaign that was kept does not say whether its node was the leader. Nothing detects a blocked transport thread; the fix removes the one
known way to block it.
