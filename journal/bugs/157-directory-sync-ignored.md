# 157. A replica ignores a failed sync of its directories

**Found by:** reading, during the fix of bug 1, as a lead.

**How it showed:** While every fsync of a node's `index` directory failed with EIO, a new replica committed and reported no failure. A power loss could then
remove the shard that a cut-off region needs for its read point. That loss itself was not staged.

**Cause:** Lucene's `IOUtils.fsync` and `FSDirectory.syncMetaData` ignore an error on a directory.

**Fix:** `index/lucene` uses `FileDisk.syncDirectory` everywhere, also inside Lucene's own commit. The replica fails, and is reopened.

**Tests:** `FileNamingDirectoryTest`; the script `region_failed_directory_sync_ignored`.

**Cost:** None known.

**Tried in vain:** The first script failed the syncs of the shard's own directory, and showed nothing: writing `commit.state` syncs that directory
a second time, and did report the error.
