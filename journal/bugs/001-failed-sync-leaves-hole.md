# 1. After a failed sync, a log node acknowledges entries behind a hole

**Found by** an independent model tester of the libraries under the log.

**How it showed.** A thin volume's pool was full for a moment. The node recovered, and home was green. A later power
loss and one empty disk lost all 200 writes that were saved in between.

**Cause.** After a failed sync, Linux marks the pages clean and keeps them readable. The node verified its open segment
from those pages and synced it again, which wrote nothing.

**Fix.** Each opening of the log copies the valid prefix of the open segment to a new file, syncs it and renames it. A
closed segment needs no copy: Ratis closes none after a failure. The same kind of mistake, elsewhere:

- The channel's log trusted the page cache after a restart. It now evicts a segment before it scans it. A copy would
  keep a relay with a full disk from starting.
- Lucene's `IOUtils.fsync` ignores an error on a directory. The state files, the Raft log and the store now use
  `FileDisk.syncDirectory`.
- Ratis never syncs the directory of its segments. The node now does, before the first sync of each segment. No loss was
  seen from that.
- Ratis ignores a failed truncation and starts the next segment. The two open segments then looked like a corruption.

**Tests.** `LogStorageTest.copiesTheOpenSegmentToANewFile`, `SegmentLogTest.recoversNoRecordThatOnlyThePageCacheHolds`
and `library_failed_sync_loses_saved_writes.py`. The directory syncs have no test.

**Cost.** An opening writes one segment, of up to 16 MiB, and needs that much free space. One directory sync per
segment. A start reads the newest channel segment, of up to 64 MiB, from the device. Not measured.

**Not built.** Rewriting the bytes in place needs no space, but relies on how each file system treats an extent whose
first write has failed. `Files.copy` may share the extents, and so the hole.
